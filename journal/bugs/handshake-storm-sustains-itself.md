# After all connections had been dropped, a starved agent machine did not recover

**Found by** a run on separate machines, with 20 agents on one that had a third of its CPU time. It is one cause of KH4.

**Symptom.** Nothing was admitted in the remaining 13 s. Each agent machine counted over 2,000 failed handshakes.

**Cause.** Each agent ran 350 handshakes at once, two thirds of them for idle links to other banks. They shared one thread under one timeout of 5 s,
so most failed after their CPU time was spent, and started again. The leader's connection and the contributions waited among them.

**Partial fix.** Each pass over the task queue starts a bounded number of handshakes for which no frame waits. An agent opens 16 idle links at a time, and a silent peer keeps its permit for only 125 ms.
It answers one ClientHello of the `agent` channel in each pass, the newest first, since the oldest of a long queue would time out during its handshake.

**Tests.** `idle_links_open_in_groups_and_delay_no_link_with_a_frame` and `replica_overtakes_the_handshakes_of_banks` in `crates/transport/src/handshake_pacer_tests.rs`. Both fail without the limits.

**Cost.** At a round trip of 20 ms an agent opens 270 idle links in a second, and beside silent peers 128.

**The gain is small, and the bug is open.** Locally, 100 agents at 5 checks/s were moved to a few cores, and `ss -K` reset every connection of their network namespace. These are the seconds without a check on time:

| The agents' cores | Before | With the limits |
|---|---|---|
| 3, two runs | 3, 3 | 1, 1. With the oldest ClientHello first: 0, 0. |
| 2 | 7 | 6 |
| 1, beside a CI run | All 23, also with 28eb9ef9 | All 23 |

On separate machines, with the oldest first, nothing was admitted for 9 s, and the shard was back after 14 s. The idle links still take their CPU time at the priority of a contribution.
Not tried: their handshakes on a thread of low priority, or spread over many seconds. Both first need another rule for isolation, which counts a bank as lost after 2 s without a connection.
