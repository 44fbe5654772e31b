# A retry holds a budget unit at a contributor that still runs b509b2b (open)

**Found by** an independent model tester.

**Symptom.** The replicas and the submitter were upgraded, and a contributor was not. After three retries of one saved check, the next check of that
borrower got 424 `budget_exhausted`. The units returned after the retries' deadlines, and the retries themselves got their job.

**Cause.** Each attempt has [its own job ID](bug-one-job-id-two-results.md), and b509b2b recognizes a retry only by that ID.

**Not fixed.** Only the submitter could avoid it, by using the submission ID as the job ID while any agent is old. That would let one job ID get two
results again, which is worse. It ends when the contributor is upgraded.

**Test.** `retries_are_free_at_a_contributor_of_the_previous_release` in `crates/bulwark/tests/cluster/upgrade.rs`, expected to fail.
