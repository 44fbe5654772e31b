# The restore of a backup from before the upgrade gave one job ID two results

**Found by** an independent model tester.

**How it showed.** In 4 of 44 restores of a backup of b509b2b, retries of lost keys got the lost jobs' IDs. One `webhook-id` was approved and then declined.

**Cause.** The restored state had the rules of version 4 until the leader had polled its peers, unless the recovery removed a live job. An agent that read the
directory in between derived IDs from keys alone for up to 2 s.

**Fix.** Every recovery that may have lost entries turns on version 5 with its first entry, which precedes every answer to an agent.

**Test.** `a_recovery_that_may_have_lost_jobs_turns_on_unique_ids_without_a_live_job`.

**Cost.** Such a recovery ends the rollback to b509b2b also if it removes no job.
