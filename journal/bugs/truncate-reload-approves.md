# A transactional `TRUNCATE; INSERT` approved debtors

BOOK5, found by an independent model tester.

**Symptom.** While a partition without a probe was reloaded, 9 of 1,252 checks behind a function and 12 of 98 behind a foreign table approved a
debtor.

**Cause.** A truncated table is empty for a snapshot that precedes the commit, and the snapshot is taken before the lock. A short `lock_timeout` only
narrowed that interval, and does not reach a foreign server.

**Fix.** The statement runs twice, pipelined. The first run's locks last until the transaction ends, so no `TRUNCATE` can commit after the second's
snapshot. `postgres_fdw` keeps one remote snapshot for a transaction, so with a foreign table the lookup is repeated in a second transaction while the
first holds the remote locks.

**Rejected.** Two consecutive transactions, which two consecutive reloads defeat. Overlapping transactions for every source, which deadlock on a small
pooler.

**Test.** `test_partition_that_is_reloaded_between_snapshot_and_lock_is_not_empty`, in `clients/python/tests/test_postgresql_reloads.py`;
`test_table_that_is_refilled_during_a_lookup_is_not_empty[foreign_partition]`.

**Cost.** The server runs the query twice as often, and four times as often with a foreign table. There, a reload that arrives between the two
transactions waits about 0.3 s.
