# LEAK18: a refunded job can yield a verdict (open)

**Found by** a model's review of the code.

**Symptom.** A submitter operates a member of the leasing group. The job is evaluated and then expires, so its fee returns. The submitter unmasks the outcome
that its member has seen. The job keeps its unit of query budget, so only the fee is evaded. Contributors allow such a group only while no other is available.

**Cause.** Members open the masked verdict before they sign it, and the ledger decides on the fee after that. The submitter has the only mask.

**Not fixed.** These were considered, and none was built:

| Option | Why not |
|---|---|
| Charge an expired job that such a group has leased | The ledger sees the same lapsed lease whether the group crashed before the opening or after it. Honest banks would pay for jobs without a verdict. |
| Never accept such a group | A bank that operates a member of each available group could run no check, as in any shard of one group. |
| A second mask, which the ledger releases with the commit | It needs a new receipt revision and a new step of the protocol, and a submitter that also hosts a replica still has it. |

A [second attempt](../verdict-after-commit.md) found the same leak at the leading replica, and a design that would close both.

**Test.** `expired_job_shows_no_verdict_to_a_submitter_that_operates_a_member` in `crates/worker/tests/dropouts.rs` is expected to fail.
