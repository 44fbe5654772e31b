# HANG28: a sudden loss of capacity expires admitted jobs

**Found by** a model's measurements.

**Symptom.** In the queueing model, just over 1% of the admitted jobs of 30 s expire when a loaded shard loses two thirds of its capacity. The latest runs on
real processes had 99.5 to 100% successes.

**Cause.** The window follows the remembered peak throughput, which decays over seconds.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `jobs_that_are_admitted_during_a_loss_of_capacity_finish` in `crates/admission/tests/overload/known_bugs.rs` is expected to fail. The overload of a
few groups of a shard has no test.
