# A recovery from a backup that precedes a bank's second agent restores queries

**Found by** an independent model tester.

**Symptom.** The second agent granted three checks while the first was down. After the recovery, the first granted two more.

**Cause.** A recovery fences only among the rows that the backup has. The first agent took a sibling without a row for one that had never run.

**Fix.** The journal knows which siblings have run. If no shard has the row of such a sibling, the agent counts as fenced for every budget until that sibling answers.

**Test.** `restore_from_before_an_added_agent_restores_none_of_its_queries`. The script failed before the fix; the test was not run without it.

**Cost.** If both agents stop between their first exchange and their first rows, the bank is missing until both run again.
