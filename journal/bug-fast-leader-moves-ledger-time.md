# With two replicas down, a leader's fast clock moves ledger time

Open. Found by an independent model tester.

**Symptom.** The leader's wall and monotonic clocks ran 8.3% fast for 15 s. 38 of 38 jobs then had a `decided_at` 1.2 s in the future.

**Cause.** No three clocks agree, so the anchor stays. The latest clock bounds it, and that is the leader's own.

**Why it is open.** Take two runs with L, A and B, while D and E are down and have correct clocks. In the first, L's clocks run 8.3% fast. In the second, L's are correct,
those of A and B are slower by that ratio, and every event is later by it. All readings and messages are equal, and both runs have three correct clocks.
P3 requires L's time in the second run, and the bound for one wrong clock forbids it in the first. Only stopping the shard satisfies both. It continues, since a time that is ahead
can expire a job early but issues no late success.

**Test.** `a_fast_own_clock_among_three_does_not_advance_ledger_time`, which is expected to fail.
