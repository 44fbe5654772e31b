# A job that had read as 404 was returned again

**Found by** an independent model tester.

**How it showed.** With `retention_seconds = 1`, up to 7 of 40,000 reads and listings returned jobs that had already read as deleted.

**Cause.** A read tested for pruning before it read the store, and for [expiry](long-timeout-extends-retention.md) after that. A `Prune` in between removed
the entry from the expired ones, so it passed both tests. A decision that a recovery had withdrawn could have returned in the same way.

**Fix.** One test after the store's read covers both.

**Test.** `an_expired_entry_stays_withdrawn_once_it_is_pruned`.

**Cost.** None.
