# After all connections had been dropped, a starved agent machine did not recover

**Found by** a run on separate machines, with 20 agents on one that had a third of its CPU time. It is one cause of KH4.

**Symptom.** Nothing was admitted in the remaining 13 s. Each agent machine counted over 2,000 failed handshakes.

**Cause.** Each agent ran 350 handshakes at once, two thirds of them for idle links to other banks. They shared one thread under one timeout of 5 s,
so most failed after their CPU time was spent, and started again. The leader's connection and the contributions waited among them.

**Fix.** Each pass over the task queue starts a bounded number of handshakes for which no frame waits. An agent opens 16 idle links at a time, and a silent peer keeps its permit for only 125 ms.
It answers one ClientHello of the `agent` channel in each pass, the newest first, since the oldest of a long queue would time out during its handshake.

**Tests.** `idle_links_open_in_groups_and_delay_no_link_with_a_frame` and `replica_overtakes_the_handshakes_of_banks` in `crates/transport/src/handshake_pacer_tests.rs`.

**Cost.** At a round trip of 20 ms an agent opens 270 idle links in a second, and beside silent peers 128.
