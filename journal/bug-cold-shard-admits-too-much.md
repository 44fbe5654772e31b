# HANG25: a cold shard of low capacity admits more than it finishes

**Found by** a model's measurements.

**Symptom.** At several times the capacity from idle, 87 to 91% of the admitted jobs succeeded on real processes.

**Cause.** The first window is granted before any throughput is measured, and exceeds what such a shard finishes within a timeout.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `cold_shard_with_a_low_capacity_and_a_slow_network_finishes_its_admitted_jobs` in `crates/admission/tests/overload/known_bugs.rs` is expected to fail.
4.1% expire in that queueing model.
