# An interrupted catch-up forgot a key

LEDGER2. Found by an independent model tester.

**Symptom.** A follower lost a snapshot transfer, replayed a part of the log, and completed another transfer. As leader it found no job for a retained key, and charged its retry.

**Cause.** Retention lets two entries have one key. The replay appended the first again, which took the key's index row, and the second transfer resumed after the second entry.

**Fix.** A transfer resumes only if the log has appended no entry since. An archive runs the same code.

The reverse mistake was in recoveries. The copy of a replica or an archive can have fetched entries beyond its log. Discarding a key's second job removed the row, and only the rows of
moved entries were restored. Now each key is made to name its newest remaining entry.

**Tests.** `a_reused_key_names_its_newest_job_after_a_transfer_a_replay_and_a_transfer`, `a_recovery_that_loses_the_second_job_of_a_key_gives_the_key_to_the_first` and the simulator's `--retention`. All failed without the fix.

**Cost.** That sequence fetches some entries twice. A recovery whose store is ahead of its log reads four or five rows for each entry instead of two. An index that 28eb9ef9 has already damaged is not repaired.
