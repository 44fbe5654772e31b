# One outdated agent failed every bank's checks

**Bug.** A contributor that could not reach the leader refused a new group or shard as the submitter's mistake. Found by an independent model tester.

**How it showed.** An agent lacked the replacement of a replica, which became the leader. After a group was added, another bank got 424 for 30 of 30 checks.
After a shard was added, for about a third.

**Cause.** The agent judged by its last directory, which had neither. Such a refusal ends a check, even if the ledger lists the bank as down.

**Fix.** Without a current directory it answers `ledger_unavailable`, so the bank is missing once the ledger confirms its silence.
The seeded rollouts then showed the same refusal under a leader that lacks the group too. The contributor now refuses only that candidate.
It is missing if the submitter's only other groups are its own, which `an_agent_that_lacks_a_running_group_is_not_ready` checks.

**Test.** `an_agent_that_lacks_the_leader_is_missing_from_a_new_group_and_shard`.

**Cost.** A request with an unknown group waits for a read of the directory.

**Regression.** A submitter with a member in every group could then omit a bank by choosing a group that the bank lacked, since the bank had to assume that the submitter
was bound to that group. The shard's configuration now has each group's operators, so the bank refuses that candidate and signs nothing.
`submitter_with_a_member_in_every_group_gets_no_statement_through_an_unknown_one` checks it. The configuration grows by about six bytes for each group.
