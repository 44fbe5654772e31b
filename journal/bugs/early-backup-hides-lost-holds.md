# A backup from before an agent's first join hid its holds

Found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** After a recovery from such a backup, the bank contributed without a funded hold, although the agent that had it was down or had lost its disk.

**Cause.** The restoration waited only for the agents in the register, which the backup had rolled back. Without any, it succeeded at once.

**Fix.** If the cluster record shows the bank as a lender before the recovery, it waits for all of the bank's agents, and one must have its file.

**Test.** `backup_from_before_an_agents_first_join_hides_none_of_its_holds`, `bank_without_a_file_trusts_a_recovered_shard_only_if_it_is_newer_than_the_recovery`.

**Cost.** An agent that has never run is also awaited, until `DELETE /v1/lost-holds`.
