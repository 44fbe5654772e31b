# A restore from before an added agent voided the fences against it

Found by an independent model tester.

**Symptom.** Agent 0 fenced the added agent 1 in two shards, and granted 5 checks of 5. One shard was restored from before that addition. Agent 1 then ran alone, and granted two more.

**Cause.** A recovery assumes fences only between the agents that have rows in the backup. One shard without the fence suffices for a detachment.

**Fix.** An agent writes no first row into a shard that lacks a fence against it which another shard has. That shard then grants it nothing, also after a restart, and the other shard's fence decides. The sibling lifts its fence once the two have met.

**Tests.** `restore_from_before_an_added_agent_keeps_the_fence_that_another_shard_has_against_it`, which fails without the fix, and the tester's script. No further tester has tried this fix.

A first version ignored saturated fences, and the tester's random run with a third agent still exceeded a budget. `restore_from_before_a_third_agent_keeps_the_fence_that_another_shard_has_against_it` has such a fence.

**Cost.** By reading, the same rule applies to a shard that was added while the agent was down, if the sibling has fenced it in the older shards meanwhile. Until they meet, the agent refuses the fenced budgets, and needs one of those older shards. After a recovery of those, its bank is missing.

**Still open.** The fix needs another shard with the fence, so it does not cover a sole shard: `restore_of_the_sole_shard_from_before_an_added_agent_keeps_the_fence_against_it` is expected to fail.
A recovery could fence all eight indexes. That was rejected without a build: no agent lifts a fence of an index without a sibling, so its filter would stay saturated, and replicas that replay a former recovery would differ from those with a snapshot.
