# Agents were ready while all their checks failed

**Bug.** `/readyz` ignored a running bank that the agent could not connect to, and a group that its topology lacked. Found by an independent model tester.

**How it showed.** An agent was replaced, and one bank lacked the revision. Both were ready, and answered 20 of 20 checks with 424. So did an agent that lacked
a new group after the drain of the only other group that it could use. One seeded run had 94% successes at ready agents.

**Cause.** Readiness compared only the lists of banks, and the keys of the agent's own groups. The ledger heard both banks, so it confirmed no absence.

**Fix.** Both states fail `/readyz`. The checks still get 424: if an older revision excused a bank's absence, a submitter could omit a bank at will.

**Tests.** `agents_that_refuse_each_other_for_a_revision_are_not_ready`, `an_agent_that_lacks_a_running_group_is_not_ready` and the seeded `rollouts`.

**Cost.** Agents became [unready for other banks' faults](other-banks-make-agents-unready.md).
