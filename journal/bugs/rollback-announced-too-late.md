# A recovery announced a rollback from too late a time

**Found by** `rolled_back_disks_expire_no_decided_job_before_or_after_a_recovery`, which failed once in CI, and then in 7 of 37 runs on a busy host.

**Symptom.** After three disks were rolled back, the recovery announced the loss from the newest entry that the agents had seen, and not from the last entry that the disks had kept.
A bank that reconciled from that time would have skipped the lost jobs. No job got a second result.

**Cause.** The leader looks up the reported time in the state's term gaps. It can answer an agent once its blank entry is committed, but only its first batch records the gap.
Until then it took the previous gap, which is too early, or in a shard without one the reported time.

**Fix.** While the last applied entry is of an earlier term, that entry's time is the start of the gap.

**Wrong guess.** CI kept only the end of the backtrace, which named the test's last line, so the search began in `assert_outcome_lost`. `#[tokio::test]` gives its `block_on` the span of the
last statement. The frame numbers told the truth: the test function was frame 28, as in the reproductions, so the assertion was in the test's own body.

**Tests.** `a_rollback_is_announced_from_the_last_kept_entry`, and the test above, which then passed 36 of 36 runs.

**Cost.** None.
