# A power loss dropped the terminal store

LEDGER6. Found by an independent model tester, with a shim of strict POSIX.

**Symptom.** After a power loss, all five replicas of a new shard found an empty store beside a snapshot, and set their logs aside.

**Cause.** Nothing synced the entries of `data/terminal` and `terminal/keyspaces/N`. No role synced the entry of a data directory that it had created, and the provisioning commands did not either.

**Fix.** Opening the store syncs each of its directories and their parent. Every role and command creates its data directories through `bulwark_storage`, which syncs each new entry.
The marker `terminal.corrupt` had the same gap.

One EIO from an fsync while the store opened also counted as damage, and set an intact log aside. It is now damage only if reading the store's files fails too. Otherwise the start fails.

**Tests.** `test_power_loss_keeps_jobs_holds_budgets_and_keys` runs a whole cluster under such a shim, from its creation, and cuts its power twice. It failed on 28eb9ef9.
`an_io_error_is_damage_only_in_a_read` has the EIO.

**Cost.** About 12 more fsyncs at a replica's start.
