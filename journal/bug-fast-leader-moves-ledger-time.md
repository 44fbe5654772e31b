# With two replicas down, a leader's fast clock moves ledger time

Open. Found by an independent model tester.

**Symptom.** The leader's wall and monotonic clocks ran 8.3% fast for 15 s. 38 of 38 jobs then had a `decided_at` 1.2 s in the future.

**Cause.** No three clocks agree, so the anchor stays. The latest clock bounds it, and that is the leader's own.

**Why it is open.** The three replicas see the same as when both followers' clocks run slow. Following those two would issue successes after their deadlines.

**Test.** `a_fast_own_clock_among_three_does_not_advance_ledger_time`, which is expected to fail.
