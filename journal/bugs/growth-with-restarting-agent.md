# An agent that lacked a used shard failed other banks' checks

**Bug.** RESULT27, found by an independent model tester.

**How it showed.** Keys began to be forwarded while an agent without the new shard was paused. After its return, half of all checks got 424
`invalid_request`.

**Cause.** It refused jobs of the unknown shard as invalid, which is no outage.

**Fix.** If its own directory shows that the shard is in use, it signs an outage statement, and names the shard in `/readyz`. The same holds for a
group that the leader lists.

**Test.** `an_agent_that_lacks_a_used_shard_is_missing_from_its_checks`.

**Cost.** Those checks are incomplete until the agent has the revision.
