# An idempotency conflict costs a unit of query budget

**Found by** an independent model tester.

**Symptom.** A desk reuses a key for another borrower before the first job's deadline, and gets 422. After three such requests, that borrower's first valid
check gets `budget_exhausted`.

**Cause.** Contributions are collected before the conflict is known. The ledger counts one as used if any job with its ID has a deadline in its span.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `idempotency_conflict_costs_no_budget` in `crates/bulwark/tests/cluster/known_bugs/budget.rs` is expected to fail.
