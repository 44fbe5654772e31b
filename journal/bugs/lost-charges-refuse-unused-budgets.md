# KH5 and KD20: an agent that may lack charges refuses unused budgets

**Found by** a model's reviews.

**Symptom.** A sole agent whose open segment is damaged counts every budget as exhausted (KH5). While a sibling and a shard are both down, an agent gives `budget_exhausted` beyond its share, though a unit is left (KD20).

**Cause.** Neither can tell an unused budget from one whose charges it cannot read.

**Failed attempts.** Counting no lost record, and letting a detached agent exceed its share, each pass their test below. Each then restores queries, and fails the tests of that promise.
The two histories differ only in the unreadable data, so a fix needs a copy of the charges elsewhere, and [the ledger must not have one](budget-store-deletion-restores-budgets.md).

**Tests.** `damaged_journal_of_a_sole_agent_leaves_unused_budgets` and `agent_has_the_whole_budget_while_its_sibling_and_a_shard_are_down` are expected to fail.
