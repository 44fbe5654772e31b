# LEAK22: members sign `input_invalid` without a finding of their own

**Found by** a model's review of the code.

**Symptom.** Given a plan with `is_rejection`, three members sign the failure of a valid job.

**Cause.** Such a plan needs no inputs, so the members do not read them.

**Fix.** A member unseals the inputs of such a plan, and abstains unless it finds an error, cannot decrypt, or has seen two polynomials. Its peers' findings
count only if they [leave fewer than three live members](bug-few-findings-expire-invalid-job.md).

**Test.** `members_sign_no_rejection_of_inputs_that_they_can_read` in `crates/worker/tests/dishonest_peers.rs`.

**Cost.** Each signer of a rejection unseals the inputs once more.

**Open.** Members get the job from their coordinator, which can alter it so that they do find an error. Each member would have to read the lease
from the ledger. That would not help: as an active member, the same process gets a signed `input_out_of_range` by sending wrong shares, and only
a protocol against deviating workers stops that. `members_sign_no_rejection_of_inputs_that_the_coordinator_has_altered` is expected to fail.
