# A declined claim counted at an agent that had lost its file

CLAIM19, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** Retention had removed the job, and only the sibling knew the decline.

**Cause.** A join read only the shards, which store no outcome.

**Fix.** After each join of any agent, an agent asks its siblings for the outcomes that it lacks, until they answer. That also covers an agent that was added, or stopped for longer than the retention.

**Test.** `agent_without_its_file_gets_a_removed_jobs_decline_from_its_sibling`.

**Without a sibling's file**, no process had the outcome. If retention will remove the job before the claim expires, the agent that reads the outcome now writes it over the claim's entry, for either verdict.
The first version used the outboxes, which are filled again at each start. That would have written the outcomes of all claims but the funded ones, and so shown the leader those verdicts. Each outcome is now written once.
Test: `outcome_outlasts_its_job_and_every_file_and_no_shard_sees_it`, which fails without the write.

**Open.** For that reason no outcome is written later: not one from before the retention was set or shortened, nor one that an agent's crash has kept from its shard.

**Cost.** With such a retention, one more entry of the same size is written for each claim, in one request a second. Without retention nothing changes.
