# CLIENT20: the dashboard showed wrong states and figures

**Found by** an independent model tester, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| Banks with unusable books were "up" | An agent that refuses at once has no delay, which was the page's only source | `HeartbeatWithFault` tells the leader of a fault in `/readyz` |
| The last minute had the 503s of an 85 s outage | Agents report them after it, and each counted at the poll that saw it | The leader counts each agent's heartbeats. From those, the dashboard bounds the time of each report. |
| The last minute had the verdicts of a 90 s pause | A long interval counted whole | A figure is a range while such events can precede its period |
| 100% on time just after an outage | An agent's first heartbeat after it can be from before it | `Unknown` until each agent is down or has had two since |
| Five retries of a key were five incomplete checks | Each 202 counted | Only the request that saves the job counts |
| A recovering replica looked like a voter | The probe showed only that it answers | `GetVoterStatus`. The page names the replicas that must return. |
| The live members of a failed group stayed `unknown` | No rule made them `up` | They are `up` once the leader would have listed them as silent |
| p99 stayed in a total outage | It had no `Unknown` | It has |

The first attempt waited for two heartbeats in the leader's term. The browser test failed, since the leader resumed after the outage in the same term.

Spreading late events evenly over their interval gives the right number under constant load. It was rejected, since it shows a burst at the start of an outage as recent.
Exact numbers would need a history by the second at every agent and leader.

**Tests.** In `tests/test_dashboard.py`: `test_banks_with_unusable_books_are_named`, `test_an_outage_is_reported_and_its_checks_do_not_become_recent`,
`test_groups_without_a_quorum_are_reported` and `test_a_bank_is_down_only_without_any_agent`.

**Cost.** Three requests in wire version 5; an agent or a leader of b509b2b reports no fault. Figures can be ranges for a minute after an outage. An incomplete check whose first
request got 503 is not counted as incomplete. The outage test takes a minute longer.
