# LEAK25: two plans of one lease can open different masked verdicts

**Found by** a model's review of the code.

**Symptom.** With one share of the verdict mask off the polynomial, all members accept the job, and two sets of three have different masks. Only the submitter's
own job is affected.

**Cause.** The degree proof covers the amounts, and not the masks.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `any_three_members_use_the_same_verdict_mask` in `crates/protocol/src/sealing/tests/known_bugs.rs` is expected to fail.
