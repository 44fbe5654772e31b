# LEAK22: members sign `input_invalid` without a finding of their own

**Found by** a model's review of the code.

**Symptom.** Given a plan with `is_rejection`, three members sign the failure of a valid job.

**Cause.** Such a plan needs no inputs, so the members do not read them.

**Fix.** A member unseals the inputs of such a plan, and abstains unless it finds an error, cannot decrypt, or has seen two polynomials. Its peers' findings
count only if they [leave fewer than three live members](few-findings-expire-invalid-job.md).

**Test.** `members_sign_no_rejection_of_inputs_that_they_can_read` in `crates/worker/tests/dishonest_peers.rs`.

**Cost.** Each signer of a rejection unseals the inputs once more.

**Open, since it needs a new protocol.** Members get the job from their coordinator, which can alter it so that they do find an error. No member can check that alone:
it receives the same bytes as if the submitter had sent the altered job, and `contribution_to_another_job_is_invalid` requires a signed failure for those. Each member would
have to read the lease from the ledger. That would not help: as an active member, the same process gets a signed `input_out_of_range` with wrong shares, as
`wrong_share_of_an_active_member_opens_no_verdict` shows, and only a protocol against deviating workers stops that. Either failure is refunded, and opens no verdict.
`members_sign_no_rejection_of_inputs_that_the_coordinator_has_altered` is expected to fail.
