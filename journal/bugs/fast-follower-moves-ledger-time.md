# One follower's fast clock moved ledger time

Found by an independent model tester. It was a regression of [the bound from the peers' messages](frozen-leader-extends-deadlines.md).

**Symptom.** A follower's clocks ran 8.3% fast for 15 s while it was cut off. After its return, 42 of 101 jobs had a `decided_at` up to 1.24 s in the
future. With two replicas down and no partition, 38 of 38 had.

**Cause.** One peer's message bounded the leader's time from below, and a wrong rate advances both clocks of which a message carries the earlier.

**Fix.** The bound is the time that two peers' messages have reached, as many as each entry and read needs. Only one of them must have confirmed it, so one
follower's stall does not lower it. That alone leaves a race: one of an entry's two acknowledgements can precede the leader's pause.
So after a jump in one peer's time, a replica has no ledger time until two peers have answered new probes.

**Test.** `the_messages_of_one_fast_peer_do_not_advance_ledger_time`.

**Cost.** One more byte in each peer message, and a round of probes after such a jump. With two replicas down, a leader whose clocks stopped is corrected only as far as the slower follower's clock.

**Open.** Two followers whose clocks both run fast advance ledger time until one of them has a new anchor. When their messages arrive, the leader sees
the same as after a pause that stopped its own clocks. In that run only its own clock is wrong, and P3 requires it to follow the two.

The reverse holds too. With two replicas down, a leader and one follower whose clocks both run slow see the same as with one fast follower, so ledger time lags and a
success can be late. Only stopping the shard is right in both runs of either pair, and would turn one wrong clock into an outage in cases that are now served correctly.
`two_fast_peers_among_three_do_not_advance_ledger_time` and `a_slow_own_clock_and_a_slow_peer_among_three_do_not_delay_ledger_time` are expected to fail.
