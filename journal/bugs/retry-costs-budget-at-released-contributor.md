# A retry holds a budget unit at a contributor that still runs b509b2b

**Found by** an independent model tester.

**Symptom.** The replicas and the submitter were upgraded, and a contributor was not. After three retries of one saved check, the next check of that
borrower got 424 `budget_exhausted`. The units returned after the retries' deadlines, and the retries themselves got their job.

**Cause.** Each attempt has [its own job ID](one-job-id-two-results.md), and b509b2b recognizes a retry only by that ID.

**Fix.** While a contributor is connected with wire version 4, the submitter looks for the saved job before it collects. A retry of an attempt that saved no
job still holds a unit there until its deadline, as any failed attempt does. Using the submission ID as the job ID meanwhile was rejected: one job ID could get
two results again.

**Test.** `retries_are_free_at_a_contributor_of_the_previous_release` in `crates/bulwark/tests/cluster/upgrade.rs`.

**Cost.** One linearizable read for each check, from the upgrade of the last replica to that of the last agent.
