# LEDGER9: the recovery of a retired shard discarded its complete import

**Found by** an independent model tester.

**Symptom.** A retired shard lost its disks after the import, and was recovered from an old backup. The heir replaced its complete copy with that, and no command said so.

**Cause.** The heir [must follow](removal-revives-lost-jobs.md) the shard's present epoch, and the authority declared one without looking at the heir.

**Fix.** `recover-shard` needs a status for a retired shard. It refuses if the import is complete, and names `remove-shard`, which loses nothing. After three consents the shard exports no more, so such a status stays true. `--force` is the explicit consent to the loss.

**Test.** `removal_brings_back_no_job_that_a_recovery_of_the_retired_shard_has_lost`, which now needs `--force`. Seen to fail on 28eb9ef9.

**Cost.** A script that recovers a retired shard needs one of the two options.
