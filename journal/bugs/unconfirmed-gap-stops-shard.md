# A replica without ledger time stopped its shard

Found by an independent model tester, in [the fix of RESULT1](clock-step-freezes-ledger-time.md).

| Symptom | Cause | Fix |
|---|---|---|
| Followers that reached only the leader paused for 0.2 s. Every later check got 503, as it did after a follower's clocks stepped with two replicas down. | A copy of sealed inputs needed ledger time, and too few peers confirmed the gap. | Without ledger time, the last applied entry bounds a copy's deadline. Fetches wait for no clock. |
| With two replicas down, the leader's clocks stepped. Every check got 503. | It had no time, appended nothing, and kept leading. | It hands over if a majority has answered and the gap is 750 ms old. |
| A later pause of 1 s moved ledger time by that step, an hour. | The second gap was compared with samples from after the step. | A new gap discards the samples that did not confirm the open one. |
| With replicas paused for 60 ms of every 100 ms, a quarter of the checks got 429. | A request that waited during a pause failed at its next reading of the time, and heartbeats carry the agents' credits. | Such a request waits for the confirmation. |

**Tests.** `a_replica_stores_copies_while_too_few_peers_confirm_its_pause`, `a_leader_without_ledger_time_hands_over`, `a_later_pause_does_not_confirm_a_step`
and `a_pause_of_the_leader_does_not_fail_a_waiting_heartbeat`.

**Cost.** One election. If the clocks of every running replica step at once and no three agree, the shard waits until three do.

That wait stays. To three running replicas, of which two have wrong clocks, such steps look like suspensions of their hosts for different times. Continuing on their monotonic clocks
would then issue successes after the deadline. `a_shard_continues_when_all_clocks_step_at_once` is expected to fail, after it has checked that the shard resumes once three agree.
