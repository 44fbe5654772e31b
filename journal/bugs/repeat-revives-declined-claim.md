# A repeat of a finished key made its claim count again

CLAIM10 and CLAIM11, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** While a declined request was repeated, rivals were declined, and its claim could be funded. Across a change of leader it counted until the repeat's deadline.

**Cause.** Each request placed a claim before its key was looked up, and kept it if any call had no answer.

**Fix.** The key is looked up first. A claim is withdrawn once its key has another job, and the end of a job releases the other claims of its key and body.

**Test.** `repeat_of_a_saved_check_places_no_claim`, `end_of_a_job_releases_the_other_claims_of_its_request`, and the model with `hold-repeat-outlasts-job.patch`.

**Cost.** One linearizable read for each check with a hold.
