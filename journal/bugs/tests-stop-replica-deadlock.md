# A shard test hung while it stopped a replica

**Found by** one run of `job_is_collected_again_after_a_restart_and_only_valid_shares_complete_it` on a saturated host.

**Symptom.** The test used no CPU time, and reached no timeout.

**Cause.** The fault was in the tests' support code. `stop_replica` waited for the directory's `flock` on the test's own thread. The group's reports are another future of that task, and hold every replica while a request waits.
If one was waiting then, it was never polled again, and never released the lock.

**Fix.** The wait runs on a blocking thread.

**Test.** `replica_stops_while_a_future_of_the_same_task_holds_it` hangs without the fix.
