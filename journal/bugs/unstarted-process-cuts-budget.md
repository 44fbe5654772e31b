# BUDGET11: a process that has never run cuts the budget, or stops all checks

**Found by** independent model testers.

**Symptom.** With an added agent or shard that had not started, the third check of a borrower got `budget_exhausted`. With both, every check got 429. `retire-shard` refused checks in flight that needed their last unit.

**Cause.** Every agent and shard of the topology took part in the fences at once. An early refund was tried only if the topology had a shard outside its first table.

**Fix.** A journal records the index from which agents did not exist while it ran. Such an agent contributes only after an exchange with it, so it becomes a sibling at its first message, or when a register shows its row. That is the case of a late revision, which the seeded model covers. A shard arbitrates once the cluster record gives it slots. With several shards, an exhausted budget always asks the ledger.

`Topology::is_added_agent` does not suffice, since an agent that was added under 1ae7cd0 can have charges of its own.

**Test.** `added_agent_takes_no_share_and_needs_no_shard_before_its_first_start` and `unit_returns_before_its_deadline_if_any_other_shard_can_have_taken_its_key`. Their scripts failed before the fix and pass with it; the tests were not run without it.

**Cost.** With several shards, a refusal within a timeout of the budget's last charge takes a call to the ledger.

**What remains.** An added agent that starts and fails while a used shard has been down since before its addition still stops its sibling. Rows that 28eb9ef9 wrote in a shard without slots are not updated until it gets some; an agent that relies on one then can exceed a fenced budget by its share.
