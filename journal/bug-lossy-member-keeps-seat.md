# HANG29: on a lossy network, a lossier member keeps its seat

**Found by** a model's measurements.

**Symptom.** With 1% loss everywhere and 5% more at one member of each group, an earlier release ran out of triples on real processes, and 72% of the offered
jobs were on time. That run was not repeated. In the simulator, such a member still generates triples after the time in which it should be replaced.

**Cause.** A late seat is evicted only once a batch is overdue, and this member's link carries nearly its group's load, so its queue grows slowly. With seed 0, the three
members were evicted after 4.0, 4.4 and 5.4 s, and the test allows 4.5 s.

**Fix.** None was built. In the first seconds, that seat's waits are about twice the quorum's, as are those of healthy seats on
[uniformly full links](bug-slow-worker-links-expire-jobs.md). A lower threshold would evict those too.

**Test.** `lossier_members_of_a_lossy_network_are_replaced_and_return` in `crates/simulator/tests/slow.rs` is expected to fail. Four of five seeds failed. It
stops at the seat, and does not show an empty stock.
