# Retention kept the last jobs of a bank that an earlier release had removed

**Found by** an independent model tester.

**Symptom.** A bank was removed under b509b2b with one unacknowledged callback. After the upgrade, its job and its callback outlasted retention.

**Cause.** The fix of CLIENT2 recognized a removal by `removed_banks`, which the authority of b509b2b does not write.

**Fix.** From version 5, a bank that the shard's logged settings lack counts as removed.

**Test.** `retention_ends_for_a_bank_that_an_earlier_release_removed` in `crates/ledger/tests/shard/outbox.rs`.

**Cost.** None.
