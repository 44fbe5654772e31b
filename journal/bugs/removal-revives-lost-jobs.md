# A shard's removal brought back jobs that its recovery had lost

**Symptom.** A model review retired a shard, waited for the import, and recovered that shard from a backup that lacked 46 jobs. The banks retried the lost keys and got new jobs. After `remove-shard`, the lost jobs
were readable and charged again, each of their keys had two charged jobs, and `/v1/account` had lost its `recovery_id`.

**Cause.** The heir compared recovery IDs only between two pages. Once it had the last page it never asked again, and `remove-shard` checked only `is_complete`.

**Options.** Polling the source after the import leaves a race with the removal, and does not help a heir that is restored once the source has stopped. Refusing to recover a retired shard leaves its jobs unreadable
until the removal, and loses them if the import is incomplete. The record cannot give the source's recovery ID, which also covers recoveries from before the adoption. It does give the epoch.

**Fix.** Each page and each imported history names the shard that exported it, and that shard's epoch. The entry that logs a record with a later epoch discards those histories, complete or not, together with their
undelivered callbacks. A page of an ended epoch is ignored. A shard logs a record before it answers under it, so this also covers a heir that is restored with the older import. `remove-shard` compares the epoch too,
since a saved status can predate the recovery.

Imported holds and fences stay, since they only restrict. An import also stays once the removal is logged: no real recovery can follow, and a forged one would let the authority's signature alone delete jobs.

**A suspicion that three runs did not confirm.** Retention can withdraw a job before its entry is pruned, and a retry of its key then gets a new job at the heir. The import indexed the withdrawn entry's key again,
which might hide the new job. `MoveEntries` does not index such an entry, and the import now follows the same rule.

**Tests.** `removal_brings_back_no_job_that_a_recovery_of_the_retired_shard_has_lost`, `record_of_a_recovery_discards_the_former_epochs_pages_and_callbacks` and `withdrawn_entry_does_not_take_its_key_back_from_a_retry`.
