# The restore of a backup from before the upgrade gave one job ID two results

**Found by** an independent model tester.

**How it showed.** In 4 of 44 restores of a backup of b509b2b, retries of lost keys got the lost jobs' IDs. One `webhook-id` was approved and then declined.

**Cause.** The restored state had the rules of version 4 until the leader had polled its peers, unless the recovery removed a live job. An agent that read the
directory in between derived IDs from keys alone for up to 2 s.

**Fix.** Every recovery that may have lost entries turns on version 5 with its first entry, which precedes every answer to an agent.

A second model tester then got 9 of 12 IDs reused by agents whose directory preceded the outage, and all by agents of b509b2b. So after such a recovery the
leader rejects a job without a unique ID. An agent then reads the directory again, and repeats the submission.

**Tests.** `a_recovery_that_may_have_lost_jobs_turns_on_unique_ids_without_a_live_job` and `a_restored_shard_admits_no_id_that_a_lost_job_may_have_had`.
The last steps of `a_restore_with_a_replica_of_the_previous_release_gives_no_second_result` required that a replica of b509b2b joins after a restore without live
jobs. That needs version 4, and so the former IDs. They now require that an agent of b509b2b is refused, and that the retry gets another ID.

**Cost.** Such a recovery ends the rollback to b509b2b, and shuts out its replicas until they are upgraded, also if it removes no job. An agent of b509b2b can submit nothing to that shard until it is upgraded.
