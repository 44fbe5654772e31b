# LEAK22: members sign `input_invalid` without a finding of their own

**Found by** a model's review of the code.

**Symptom.** Given a plan with `is_rejection`, three members sign the failure of a valid job.

**Cause.** Such a plan needs no inputs, so the members do not read them.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `members_sign_no_rejection_of_inputs_that_they_can_read` in `crates/worker/tests/known_bugs.rs` is expected to fail.
