# Pruning stalled the bank's logical replication

SOURCE26, found by an independent model tester.

**How it showed.** Under a publication `FOR ALL TABLES`, a subscriber of version 15 scanned the log once for each pruned row. Its own triggers also added rows that nothing deleted.

**Cause.** The log had no key, and the triggers fire in an apply worker.

**Fix.** The log's four columns are its primary key, so a subscriber with the former table still gets rows that it can apply. On a subscribed table, each transaction replaces the session's one previous entry. An unlogged log was rejected: a crash would lose the entries of a prepared transaction.

**Test.** `installation::logical_replica_prunes_by_an_index_and_adds_no_changes_of_its_own`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** The index has the keys too. A row whose keys exceed 2,000 bytes causes a reload. An existing subscriber needs the new table to gain anything.
