# KS3 and KO5: a job's attempts cost units beyond the budget

**Found by** a model's review.

**Symptom.** Three jobs that each lose two leases are granted nine attempts from a budget of three (KS3). They also cost nine units, so an honest submitter's next check waits 70 days (KO5).

**Cause.** Each attempt can show a verdict to a submitter that operates a member or the leader, and an acknowledged job must get its attempts.

**Failed attempts.** Refusing a later attempt beyond the capacity passes the first test below. An acknowledged job with a budget's last unit then gets no verdict after the loss of its group, against P1: five other tests fail, such as `either_agent_collects_a_charged_job_again_beyond_the_limit`.
Charging nothing for a later attempt passes the second. It triples the long-term rate of verdicts, and fails the tests that each attempt costs a unit. Both have one fix, [a verdict that opens only after its commit](../verdict-after-commit.md), which is a new protocol.

**Tests.** `burst_has_no_more_attempts_than_units` and `lost_leases_cost_no_further_unit` are expected to fail.
