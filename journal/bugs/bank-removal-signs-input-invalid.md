# Removing a bank failed or expired the other banks' checks

**Bug.** RESULT3 and RESULT25, found by an independent model tester.

**How it showed.** Three members installed a removal first, and their group signed `input_invalid` for every job. If the coordinator was among the
first, the jobs expired, and their query budget was lost.

**Cause.** The removal deleted the bank's key while the ledger still admitted its contributions, and a member answered `Unreadable` for an unknown
bank.

**Fix.** `removed_banks` keeps the keys for unsealing. An unknown bank is `Unsupported`, which never leads to a signed failure, and a coordinator that
lacks a bank still has the other members evaluate. Agents ask the shard's member banks.

**Test.** `a_job_with_the_contribution_of_a_removed_bank_succeeds`, `three_members_that_lack_a_bank_release_its_job` and
`a_removed_bank_is_asked_until_one_replica_has_the_revision`.

**Cost.** See [the design](../revision-agreement.md).

`agent_that_installs_a_removal_before_the_replicas_accepts_checks` shows that an agent with the removal accepts no check before a replica has it too, and is
expected to fail.

**Why that stays.** The agent must refuse the removed bank, so it cannot get a contribution or a statement. The ledger hears that bank, and no revision is signed.
So this agent's request is identical to that of a submitter that has deleted a running bank from its own file, which the ledger must refuse. A fix needs removals
that the authority signs and that replicas accept from agents, so that a file would no longer be its operator's approval. b509b2b answered 503 here too.
