# With two replicas down, a leader's fast clock moved ledger time

Found by an independent model tester.

**Symptom.** The leader's wall and monotonic clocks ran 8.3% fast for 15 s. 38 of 38 jobs then had a `decided_at` 1.2 s in the future.

**Cause.** No three clocks agreed, so the anchor stayed. The latest clock bounded it, and that was the leader's own.

**Fix.** A replica has no ledger time while its running peers agree with each other, and are more than the skew bound behind it.

**Why the shard stops.** Take two runs with L, A and B, while D and E are down and have correct clocks. In the first, L's clocks run 8.3% fast. In the second, L's are correct,
those of A and B are slower by that ratio, and every event is later by it. All readings and messages are equal, and both runs have three correct clocks.
P3 requires L's time in the second run, and the bound for one wrong clock forbids it in the first. A handover to A would issue late successes in the second.

**Second fix.** An independent model tester found that a leader which was only cut off from two followers stopped the shard too. It now hands over to a follower that reaches them.
The samples of failed peers also hid the contradiction for 5 s, so only those of the last 750 ms count for it.

**Tests.** `a_fast_own_clock_among_three_does_not_advance_ledger_time`, `the_samples_of_failed_peers_do_not_confirm_a_fast_own_clock` and
`a_leader_that_reaches_only_two_slow_clocks_hands_over`.

**Cost.** With two replicas down, the shard answers 503 while its leader's clocks run fast, or the wall clocks of both followers are equally slow. It resumes when a
fourth replica returns or the clocks agree. Ledger time gets ahead by the bound and about a second's drift before it stops.
