# CLIENT4: one bank's undelivered callback kept the disk space of all later jobs

**Found by** a model's review of retention.

**Symptom.** While one bank's endpoint refused one callback, other banks' jobs became unreadable on time, but `bulwark_ledger_retained_jobs` and the
store grew without bound.

**Cause.** The store deletes only a prefix of the shard's entries, and the undelivered one ended that prefix.

**Fix.** Retention has two steps. The leader first prunes each bank's entries. It then reads the oldest stored entries and removes the pruned ones.
If entries past their retention precede at least as many pruned ones, one command appends them again under new sequence numbers and removes the
prefix. A moved entry keeps its bank sequence number and its time, so callbacks and cursors do not change. The store deletes an index row only
if it still names the deleted entry.

**Rejected.** Deleting entries in the middle: replicas detect damage, and fetch from each other, on the assumption that the sequence has no gaps.

**Test.** `an_undelivered_callback_keeps_only_its_own_banks_entries_and_only_until_the_banks_removal` in `crates/bulwark/tests/cluster/retention.rs`.

**Cost.** One command of ledger format 4. The leader reads each entry once more before its deletion, and every replica reads each of its index rows.
The bank's own later jobs still wait for its callback.
