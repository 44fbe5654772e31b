# A restore refunded the budget of jobs that had given verdicts

**Found by** an independent model tester.

**Symptom.** After a backup, the replicas' clocks were 30 s ahead for 3 s. A submitter used a borrower's three units, and the shard was recovered from that backup. The submitter then got three more verdicts.

**Cause.** A job's absence counted as proof for any contribution with a later time than the recovery. The lost entries had the leading time, and the new epoch that of the corrected clocks.

**Fix.** A refund request names the recovery ID under which the contribution was made. Absence proves nothing under another one, whatever the times.

**Test.** `absence_proves_nothing_about_another_recovery_id_at_any_time` fails without the fix. The tester's script passes.

**Cost.** Up to 11 bytes for each charge in a refund request. A charge from before batches has no recovery ID, so only the times protect it.
