# A recovery from a cut-off leader gives a job a second result (open)

**Found by** an independent model tester. b509b2b has it too.

**Symptom.** A leader was cut off, and the other four served on. Their disks were then lost, and the shard was recovered from the former leader, by force or
from its backup. Expired jobs then had another `decided_at`. If the failover had outlasted their deadlines, refunded jobs read as succeeded and charged, in
two of four runs under load. Recovery from a cut-off follower changed no document.

**Cause.** A leader appends for about 100 ms after it is cut off, and such an entry can certify or expire a job. Its successor replaces the entry, and decides
the job at another time, perhaps otherwise. The recovery commits the survivor's whole log, with the replaced entry.

**Considered, not tried.** Ending the log at its last known commit would remove the second result, and lose the jobs that its last entries decided. A restore
could do that offline, but a backup of a ready replica has a replaced entry only if the leader failed as that replica stopped. A forced recovery would have to make
all survivors, running ones too, agree on that commit and truncate their logs before they vote, which is a change of the recovery protocol.

**Test.** `a_forced_recovery_commits_no_entry_that_the_former_history_replaced` in `crates/consensus/tests/simulation/histories.rs` is expected to fail.
