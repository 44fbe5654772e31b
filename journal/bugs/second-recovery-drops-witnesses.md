# A second recovery from one copy needed no witnesses

**Found by** an independent model tester, as a lead.

**Symptom.** Rolled-back disks were recovered without `--not-rolled-back`. Before the founders started, they consented to the same copy again, with that option. A job whose success its bank had then read as expired and refunded.

**Cause.** The option is true of a disk that has just been restored, but says nothing about its copy. Such a disk inherited whether the former founders' logs were intact, and not whether they had excluded a rollback.

**Fix.** A log that has only been restored supports no statement that its own recovery lacked.

**Tests.** `a_second_recovery_from_a_rolled_back_copy_gives_no_second_result` runs on processes, and fails without the fix. `two_recoveries_that_exclude_a_rollback_keep_the_live_jobs_of_a_restarted_agent` covers the other direction.

**Cost.** Founders who omitted the option cannot add it by a second recovery.
