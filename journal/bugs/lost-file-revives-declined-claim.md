# A declined claim counted at an agent that had lost its file

CLAIM19, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** Retention had removed the job, and only the sibling knew the decline.

**Cause.** A join read only the shards, which store no outcome.

**Fix.** After each join of any agent, an agent asks its siblings for the outcomes that it lacks, until they answer. That also covers an agent that was added, or stopped for longer than the retention.

**Test.** `agent_without_its_file_gets_a_removed_jobs_decline_from_its_sibling`.

**Without a sibling's file**, no process had the outcome. So the agents write it over the claim's entry, for either verdict. Two versions of that failed:

| Version | Fault |
|---|---|
| Through the outboxes, which are filled again at each start | It would have written the outcomes of all claims but the funded ones, and so shown the leader those verdicts |
| Once, by the agent that reads the job, if the retention is shorter than the claim's life | It missed the outcomes from before the retention was set, those of a crash, and, as a model tester found, those of the second before a shard's retirement |

An agent now overwrites every entry that it has read without an outcome, and its file's cursor stays before such an entry. A funded or deleted claim gets a placeholder. So the writes follow from what the shard has, also after a restart, and for the entries of 28eb9ef9.

**Tests.** `decline_from_before_the_start_of_retention_outlasts_its_job_and_every_file`, which was an expected failure, and `outcome_that_a_crash_has_kept_from_its_shard_is_stored_after_the_restart`, which also compares what the shard sees. For a retirement: `outcome_that_a_retired_shard_lacks_is_stored_at_its_heir`.

**Open.** An outcome that no agent has read or stored before retention removes its job exists nowhere, and the claim may have been approved. The shard could keep the masked verdict with the entry, but retention must delete it.

**Cost.** Each claim's entry is written a second time, within the request that each agent sends to each shard once a second anyway. With several agents, the later copies change nothing.
