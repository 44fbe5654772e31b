# A recovery from a cut-off leader gave a job a second result

**Found by** an independent model tester. b509b2b has it too.

**Symptom.** A leader was cut off, and the other four served on. Their disks were then lost, and the shard was recovered from the former leader, by force or
from its backup. Expired jobs then had another `decided_at`. If the failover had outlasted their deadlines, refunded jobs read as succeeded and charged, in
two of four runs under load. Recovery from a cut-off follower changed no document.

**Cause.** A leader appends for about 100 ms after it is cut off, and such an entry can certify or expire a job. Its successor replaces the entry, and decides
the job at another time, perhaps otherwise. The recovery commits the survivor's whole log, with the replaced entry.

**Fix.** The state lists each decision until a later entry certifies it. A recovery that may lack entries withdraws the listed ones: it reverses the fee, cancels the
callback, and hides the stored entry from lookups and listings. Those jobs read as 404, like the live ones. The leader answers no bank before that entry.

**Rejected on paper.** Truncating the log at its last recorded commit: running survivors may have applied the later entries, and all would have to agree on the index
before they vote. Renumbering the terminal entries: peers keep and fetch them by number. Showing a decision only after its certification: one more commit for every job.

**Tests.** `a_restore_from_a_cut_off_leader_gives_no_second_result` in `crates/ledger/tests/shard/recovery.rs`, and
`a_recovery_that_may_have_lost_results_withdraws_the_uncertified_decisions`. They replace an expected failure in the replication simulator, which required that the log drop the
replaced entry. No rule can do that and keep an acknowledged last entry, since the survivor's disk is the same in both runs.

**Cost.** Such a recovery also loses the jobs of its last decisions, which are at most about 100 ms older than the log's end. An idle shard appends one more entry after
each decision. Ledger format 4 has two more fields. Decisions from before all five replicas were upgraded are not listed, since b509b2b could not read that state.
