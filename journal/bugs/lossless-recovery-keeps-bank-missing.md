# After a recovery with `--not-rolled-back`, a bank waits for all its agents

Found by an independent model tester. It stays open, without an attempt.

**Symptom.** One of a bank's two agents was down, and the only shard was recovered from undamaged logs. The bank was missing from every check. The manual said that such a recovery has no such effect.

**Cause.** `start_epoch` exempts only the budgets' fences. It ends the holds' history and the confirmation of the book's record in every recovery, and both then wait for each agent.

**Why it stays.** A fix would carry a history across recovery IDs in the holds' cursors, claims and register, where changes have repeatedly caused wrong approvals. The manual now describes the outage, so its sentence is weaker than it was at cbfbf599.

**Test.** `bank_contributes_after_the_recovery_of_the_sole_shard_while_an_agent_is_down` is the expected failure. It restores a backup, since the holds cannot tell the two recoveries apart.
