# LEAK23: any worker of a shard can stop another group's generation

**Found by** a model's review of the code.

**Symptom.** After two epoch plans with very high IDs from a worker of another group, the group generates no more blocks.

**Cause.** A member takes a newer plan from any of its seats, and nothing shows that the coordinator issued it.

**Fix.** Only a message from a member of the plan's group starts an epoch, at a member or at a guest. A guest's messages can overtake it, so they wait
in a bounded queue until a member names their plan.

**Tests.** `epoch_plan_of_an_uninvited_guest_does_not_stop_generation` and `messages_of_a_guest_that_overtake_those_of_the_members_stall_no_epoch` in
`crates/worker/tests/dishonest_peers.rs`.

**Cost.** At most 32 MiB for each worker. A member can still stop its own group.
