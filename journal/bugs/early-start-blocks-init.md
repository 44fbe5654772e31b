# `ledger init` refused a directory whose replica had started too early

**Found by** a model's review.

**Symptom.** The replicas of a new shard were started before `ledger init`, and waited for each other. After they were stopped, `init` said that they were already initialized.

**Cause.** A boot writes `outage.v1`, and `init` refused a directory with any file.

**Fix.** `init` ignores that file. It still refuses a log, a snapshot or a marker.

**Regression.** An independent model tester then ran `init` without stopping the replicas. It reported success, and the shard never started, since a replica reads
the marker only at its boot. `init` now takes the storage's lock, and says `the replica is running; stop it first`.

**Test.** `replicas_that_started_too_early_can_be_initialized` in `crates/consensus/tests/files.rs`.

**Cost.** None.
