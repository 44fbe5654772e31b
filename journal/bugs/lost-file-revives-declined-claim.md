# A declined claim counted at an agent that had lost its file

CLAIM19, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** Retention had removed the job, and only the sibling knew the decline.

**Cause.** A join read only the shards, which store no outcome.

**Fix.** After each join of any agent, an agent asks its siblings for the outcomes that it lacks, until they answer. That also covers an agent that was added, or stopped for longer than the retention.

**Test.** `agent_without_its_file_gets_a_removed_jobs_decline_from_its_sibling`.

**Cost.** If every file is lost and retention has removed the job, no process has the outcome, and the claim counts until it expires.
