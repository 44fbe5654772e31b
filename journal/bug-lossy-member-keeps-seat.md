# HANG29: on a lossy network, a lossier member keeps its seat

**Found by** a model's measurements.

**Symptom.** With 1% loss everywhere and 5% more at one member of each group, an earlier release ran out of triples on real processes, and 72% of the offered
jobs were on time. That run was not repeated. In the simulator, such a member still generates triples after the time in which it should be replaced.

**Cause.** Not isolated.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `lossier_members_of_a_lossy_network_are_replaced_and_return` in `crates/simulator/tests/slow.rs` is expected to fail. Four of five seeds failed. It
stops at the seat, and does not show an empty stock.
