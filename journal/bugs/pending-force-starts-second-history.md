# A pending force command started a second history

**Found by** a model's review, and reproduced in the replication simulator. No release has it.

**Symptom.** Four replicas were forced, and one paused. It resumed while the recovered shard had no leader, and `recovery_id` changed a second time.

**Cause.** A command lasted until its replica took a floor, so it applied to the shard's next outage.

**Fix.** A replica cancels its command when a peer's log has an entry of a history that began during this replica's outage.

**Test.** `a_command_from_before_a_recovery_starts_no_second_history` in `crates/consensus/tests/simulation/histories.rs`.

**Cost.** If that next outage needs a forced recovery, the operator repeats the command.
