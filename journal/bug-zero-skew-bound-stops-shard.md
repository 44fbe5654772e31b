# CLIENT13: with `clock_skew_bound_ms = 0`, no replica can restart

**Found by** an independent model tester.

**Symptom.** `authority configure` accepts the value, and a restarted replica never becomes ready.

**Cause.** Validation has only an upper limit, and recovery waits for clocks that agree within the bound.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `accepted_clock_skew_bound_lets_a_replica_restart` in `crates/bulwark/tests/cluster/known_bugs/ledger.rs` is expected to fail.
