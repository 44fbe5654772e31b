# An agent with a new root secret failed valid checks

**Bug.** RESULT7, found by an independent model tester.

**How it showed.** Just after `authority replace --accept-data-loss`, checks ended as `input_invalid` until the workers had reloaded their topologies.

**Cause.** The members derived the keys of the former secret, and took the wrong MAC for an invalid input. A job that was live while its key was
retired ended the same way.

**Fix.** The agent is not ready, and neither submits nor contributes, until the members report its key. Members remember the keys that a revision
retires, and release a job that has them.

**Test.** `a_bank_with_a_new_root_secret_is_missing_until_the_workers_have_its_key` and `a_job_whose_key_is_retired_after_its_admission_is_released`.

**Cost.** See [the design](revision-agreement.md).

`job_whose_key_is_retired_does_not_fail_after_three_restarts` shows that such a job still fails as `input_invalid` if three members restart, and is expected to
fail.
