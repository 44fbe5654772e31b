# A leader never checked the workers' entries while every agent reported the rollback

**Found by** an independent model tester, in the [fix of LEDGER11](rollback-gives-success-and-expiry.md).

**Symptom.** Both agents of a bank were down when a rolled-back shard started. The operators stopped it and declared a recovery. The bank then got an expiry for a job that had succeeded, although every worker had run throughout.

**Cause.** Only an agent that passed its own check made the leader check the workers' entries. The workers replaced theirs with later ones, so the stop erased the evidence.

**Fix.** A leader checks each worker's first entry by itself, as soon as it has one. An agent's request still waits for that check.

**Test.** `a_leader_reports_a_workers_lost_entry_before_any_agent_asks`. The tester saw its script fail; this test was not run without the fix.

**Not fixed.** By the tester's reading, a replica that has run since before the rollback checks no worker again if it wins the election. Nobody has reproduced that.
