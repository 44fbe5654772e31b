# A policy version came into force before a running agent had it

**Bug.** RESULT30, found by an independent model tester.

**How it showed.** The leader got the file last, while one bank had given it to only one of its two agents. It came into force at once, and the other
agent answered 422.

**Cause.** That agent had no reason to report yet, and an agent without a report was taken to be down.

**Fix.** An agent without a report is awaited unless its heartbeats show it to be down.

**Test.** `running_agent_without_a_report_is_awaited`.

**Cost.** After a change of leader, a rollout can wait 2 s longer.
