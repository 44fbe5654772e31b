# CLIENT13: with `clock_skew_bound_ms = 0`, no replica can restart

**Found by** an independent model tester.

**Symptom.** `authority configure` accepts the value, and a restarted replica never becomes ready.

**Cause.** Validation has only an upper limit, and recovery waits for clocks that agree within the bound.

**Fix.** `init`, `authority create` and `authority configure` check the ranges of `clock_skew_bound_ms`, `fee_cents` and `retention_seconds`. Processes do not,
so that a topology of an earlier release still loads and can be corrected.

**Test.** `configure_refuses_settings_out_of_range` in `crates/bulwark/tests/cluster/commands.rs`.

**Cost.** A plan with a value outside the ranges must be edited before the next `configure`.
