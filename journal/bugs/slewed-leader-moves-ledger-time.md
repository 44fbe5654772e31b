# The correction of a leader's clock moved ledger time

Found by an independent model tester.

**Symptom.** With two replicas down, the leader's wall clock was 3 s wrong and was slewed back at 8.3%. `decided_at` moved up to 2.9 s into the past or the future.

**Cause.** NTP slews the monotonic clock too. While no three clocks agreed, the anchor stayed, even outside the range of all three.

**Fix.** [The peers' messages](frozen-leader-extends-deadlines.md) bound a slow anchor. A fast one is lowered to half the skew bound above the latest of
at least three clocks, of which one is correct.

**Test.** `slewing_one_of_three_clocks_does_not_advance_ledger_time`.

**Cost.** If every running replica's clock steps back, ledger time now follows even if they disagree. In the repeated case, ledger time was still
up to 0.23 s ahead for 2 of 42 jobs, probably because a stopped replica's last sample counts for 5 s.
