# `activate --status` accepted a bank whose agent was down

**Found by** an independent model tester (DEPLOY12).

**Symptom.** An added bank's agent was ready once, and then stopped. The activation was published 15 s later, and every check was incomplete and charged.

**Cause.** The leader keeps each agent's last report for its whole term, and the report said nothing of the present. `rebalance` and `retire-shard` read the same reports.

**Fix.** The leader marks a report with `is_down` when it answers, from the measurement by which it leaves a bank out of a check. All three commands ignore such a report.

**Test.** `bank_is_activated_only_while_its_agent_runs_with_every_policy`. The tester's script showed the bug; the test was not run without the fix.

**Cost.** `rebalance` and `retire-shard` need `--force` while an agent is down, as they already did under a new leader.
