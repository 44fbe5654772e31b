# The plan timeout follows measured leases

**Problem.** A plan got 100 ms, seven round trips and 1 ms for each row. On 400 workers at 6,000 checks/s that was 170 ms for leases that took 360. Every second lease got a further plan,
whose two newcomers fetched every input and evaluated every row again.

**Decision.** The last part is twice the mean time for a block in the recent leases that their first plan finished, and at most 32 µs.

| Option | Decision |
|---|---|
| A larger constant | Rejected on paper. Every group would replace a stalled member as slowly as the slowest machines need. |
| A timeout that each opened round restarts | Rejected on paper. The coordinator sees no rounds, so heartbeats would have to list leases, and one round of a full batch can exceed the timeout by itself. |
| The mean of all leases | Rejected on paper. A lease that a further plan finished includes the timeout, so a stalled member would raise its own. |
| **The mean of the leases that their first plan finished** | Chosen. A needless timeout raises the next ones, and a useful one does not. |

A first plan also finishes after a lost message has been repeated. The maximum bounds that feedback. It is also the value before the first sample, so a cold start causes no further plan.
A member that misses a heartbeat or is slow is still replaced at once.

**Result.** On 100 machines under overload, 30% of the leases had a further plan before. Afterwards there were 9 further plans for 662 leases. That run also had [the deferred replacement](deferred-replacement.md),
which does nothing while the stock is low, as it was there. Its machines were faster, so the change's own gain is known only from the test.

**Tests.** `leases_that_are_slow_at_all_members_get_no_second_plan` and `plan_timeout_of_a_fast_group_stays_short_after_replacements` both failed with the constant.

**Cost.** Until a term's first lease has finished, a lost message costs up to 9 ms for each row in evaluation, instead of 1.
