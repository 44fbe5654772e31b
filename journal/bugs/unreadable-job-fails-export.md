# `bulwark verify` failed a true export that had an unreadable job

**Found by** an independent model tester.

**Symptom.** After `authority replace --accept-data-loss`, the command stopped at the first job of the lost secret with "has no verdict_key", and verified no later job. Python's `Job` was `succeeded` without a verdict, and did not say why.

**Cause.** Neither verifier knew the new member `unreadable`.

**Fix.** In an export, every signed member of such a job but its verdict is verified. A single document without its verdict is still refused. `Job` has `unreadable`.

**Test.** `a_check_is_submitted_read_and_verified_from_the_shell` in `crates/bulwark/tests/cluster/shell.rs`, and `test_job_shows_that_it_is_unreadable` in `clients/python/tests/test_receipts.py`.

**Cost.** None.
