# One down agent failed all checks after an added shard and a recovery

Found by an independent model tester.

**Symptom.** One of a bank's two agents was down from before an added shard got its slots. After a recovery of the first shard, every consortium-wide check got 503, and the running agent was ready.

**Cause.** The recovered shard assumes that the down agent has fenced every budget, and the added shard has no row of that agent. Neither lets the running agent detach, so each charge timed out. The agent reported a fence only if every shard had it, and took the absent row for no fence.

**Fix.** A shard without the sibling's row does not count in that test. The agent is then not ready and names the fence, and its bank is missing until the sibling returns. No charge is released that was not before.

**Tests.** `fence_of_a_restored_shard_is_an_outage_if_the_added_shard_has_no_row_of_the_sibling`, which fails without the fix, and the tester's script. No further tester has tried this fix.
