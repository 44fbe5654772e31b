# Removing a stopped bank refuses other banks' checks

**Open.** Found by an independent model tester, who stopped the bank's agent, and installed the removal at the replicas first.

**Symptom.** An agent that lacks the revision answers 503 to the checks of up to 2 s: 16 to 34 of 160 in each of three runs.

**Cause**, from reading the code. The check waits its whole collection time for the stopped bank, and the ledger then rejects its outdated list of banks.
The second attempt in `Submission::save_job` needs a new directory, and the wait for that ends with the collection time, which has elapsed.

**Failed attempt.** Waiting for the directory until the job's deadline left 9 refusals in 480 checks, but 2 saved jobs expired, which is worse.
The cause of those is unknown; three clusters shared four cores. A second attempt has at most a third of the timeout, so a better fix would end the
collection once the shard's banks change.

**Test.** None. Two cluster tests with three banks and a `timeout_ms` of 9,000 did not trigger it. The runs above had four banks and the default timeout.
