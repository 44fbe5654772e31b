# An added agent that waits for a stopped sibling fences a restarted agent

**Found by** an independent model tester. It was a regression of the fix for a backup from before a bank's second agent.

**Symptom.** One of a bank's two agents was down, and an added third waited for it. After a restart of the running agent, the bank was missing from every check.

**Cause.** A start expected a register row of every sibling that had sent a message. An agent that catches up writes none, so its row counted as lost in a restore, and thus as a fence of every budget.

**Fix.** The journal stores a sibling only once it has read a row of it, or the sibling has a floor. That restores no query: only an `Attached` agent can be fenced, an agent attaches only to a sibling whose row it has read, and the state is synced before that write. The format is unchanged, and a row is still expected of each sibling that a release has stored.

**Test.** `added_agent_that_waits_for_a_stopped_sibling_fences_no_restarted_agent`, seen to fail without the fix. The tester's script passes.

**Cost.** After a restart, the agent reads all budgets of such a sibling again.
