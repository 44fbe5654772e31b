# CLIENT2: removing a bank stopped the reclamation of disk space

**Found by** three independent model testers.

**Symptom.** A bank was removed within 5 s of its last callback. Its acknowledgement was refused, and no later job of any bank was ever deleted.

**Cause.** Retention waited for the oldest undelivered callback of every bank in the state, also of one that can never acknowledge it.

**Fix.** The callbacks of a bank in the topology's `removed_banks` go with their jobs at the end of retention. Absence from the topology is not
enough, since a leader with an older revision lacks new banks. They are not discarded at the removal, since the bank can be added again.

**Test.** `an_undelivered_callback_keeps_only_its_own_banks_entries_and_only_until_the_banks_removal` in `crates/bulwark/tests/cluster/retention.rs`.

**Cost.** None. Without `retention_seconds`, such callbacks stay in `pending_callbacks`.
