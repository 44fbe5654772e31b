# HANG26: a dead, paused or slow bank costs checks below the capacity

**Found by** a model's measurements.

**Symptom.** 81 to 100% of the admitted jobs succeeded on real processes. In the queueing model, a dead bank at a delay of 900 ms causes 169 refusals and 25
expiries in 14,799 checks.

**Cause.** Not isolated. The checks that wait for the bank reach the ledger together, with little time left.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `dead_bank_causes_no_refusal_on_a_slow_network` in `crates/admission/tests/overload/known_bugs.rs` is expected to fail.
