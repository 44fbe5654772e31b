# An agent delivered the callback of a job that a restore had removed

**Found by** an independent model tester.

**Symptom.** A bank's endpoint was down during a restore. The job read as 404, so the bank submitted its key again. Once the endpoint was back, it got two charged
successes for that key, with different job IDs.

**Cause.** The agent kept a failed callback in memory until it succeeded, whatever the outbox had.

**Fix.** The agent already reads the whole outbox again in each new epoch. It now drops a callback that this read has not found.

Dropping all callbacks at a new epoch was rejected: each change of the leader would send a failing endpoint its whole backlog.

**Test.** `failed_callbacks_that_a_restore_has_removed_are_dropped` in `crates/agent/src/callbacks/schedule/tests.rs`.

**Cost.** Eight bytes for each callback in memory. An agent that has not yet reached the restored shard still delivers what it holds.
