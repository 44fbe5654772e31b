# LEAK23: any worker of a shard can stop another group's generation

**Found by** a model's review of the code.

**Symptom.** After two epoch plans with very high IDs from a worker of another group, the group generates no more blocks.

**Cause.** A member takes a newer plan from any of its seats, and nothing shows that the coordinator issued it.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `epoch_plan_of_an_uninvited_guest_does_not_stop_generation` in `crates/worker/tests/known_bugs.rs` is expected to fail.
