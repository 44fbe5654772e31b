# After all connections had been dropped, a starved agent machine did not recover

**Found by** a run on separate machines, with 20 agents on one that had a third of its CPU time. It is one cause of KH4.

**Symptom.** Nothing was admitted in the remaining 13 s. Each agent machine counted over 2,000 failed handshakes.

**Cause.** Each agent ran 350 handshakes at once, two thirds of them for idle links to other banks. They shared one thread under one timeout of 5 s,
so most failed after their CPU time was spent, and started again. The leader's connection and the contributions waited among them.

**Partial fix.** Each pass over the task queue starts a bounded number of handshakes for which no frame waits. An agent opens 16 idle links at a time, and a silent peer keeps its permit for only 125 ms.
It answers one ClientHello of the `agent` channel in each pass, the newest first, since the oldest of a long queue would time out during its handshake.

**Tests.** `idle_links_open_in_groups_and_delay_no_link_with_a_frame` and `replica_overtakes_the_handshakes_of_banks` in `crates/transport/src/handshake_pacer_tests.rs`. Both fail without the limits.

**Cost.** At a round trip of 20 ms an agent opens 270 idle links in a second, and beside silent peers 128.

**That gain was small.** Locally, 100 agents at 5 checks/s were moved to a few cores, and `ss -K` reset every connection of their network namespace. These are the seconds without a check on time:

| The agents' cores | Before | With the limits |
|---|---|---|
| 3, two runs | 3, 3 | 1, 1. With the oldest ClientHello first: 0, 0. |
| 2 | 7 | 6 |
| 1, beside a CI run | All 23, also with 28eb9ef9 | All 23 |

On separate machines, with the oldest first, nothing was admitted for 9 s, and the shard was back after 14 s. The idle links still take their CPU time at the priority of a contribution.

## Second fix: a lost connection refutes no keys

Two thirds of an agent's links go to other banks, and carry nothing. They only show that both sides have each other's keys. A bank now counts as connected until an attempt fails, and an agent reopens one such link a second.
So dropped connections no longer make an agent report itself isolated. The test is `lost_connections_to_other_banks_reopen_gradually_and_refute_no_keys`.

One run each on [separate machines](../speed-runs.md#sixth-series-one-shard), with 20 agents on one that has a third of its CPU time, at 500 checks/s:

| The links between banks | Failed handshakes at that machine | Seconds without a check on time | All on time again after |
|---|---|---|---|
| Reopened at once | 2,553 | 10 | Over 15 s |
| Eight a second | 198 | 10 | Over 15 s |
| One a second, with the scheduler's repairs | Not counted | 5 | 10 s |

Eight a second was a wrong guess: with those that it accepts, that took over half of the CPU time that the machine had left.

**What remains is CPU time.** The machine has about 0.7 cores for its agents, and is saturated before the fault. They need 2,200 connections to workers and replicas, at an estimated 1.3 ms each: 4 s.
Without the starved machine, the same fault refused 12% of the checks for 4 s. Resuming TLS sessions could save about half, and was not tried.

**Cost.** After the loss of all its connections, an agent takes up to a second for each other agent to notice that one no longer has its keys. Only its `/readyz` and its isolation depend on that.
