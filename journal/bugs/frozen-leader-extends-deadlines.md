# A leader whose clocks had stopped issued successes after their deadlines

Found by an independent model tester.

**Symptom.** With two replicas down, the leader was paused for 3 s, and neither of its clocks counted that, as under a hypervisor. 39 of 50 jobs were then
certified 2 s after their deadlines, with an earlier `decided_at`, and 20 reads after the deadline returned a live job.

**Cause.** A replica looked for a gap only in its own clocks. Its wall clock was then wrong, so no three agreed, and the stale anchor stayed.

**Fix.** Each peer message carries the earlier of its sender's anchored time and wall clock, which is a lower bound at the receiver for a second. The
answers that commit an entry so correct the time before the next entry certifies it. A replica does not pass that bound on, so it cannot circulate.
A sender subtracts its unconfirmed gaps. In a first attempt it sent no time during one, so a short stall of both followers disabled the bound.

**Stalled followers.** If both followers also stalled during the pause, ledger time lagged by their stalls. The three replicas see the same as when both followers' clocks
step forward, so no time is safe. A replica now has none while all its running peers are over 50 ms ahead, and the shard waits until three clocks agree.
`stopped_clocks_give_no_time_if_both_peers_have_stalled` shows it. The cost is that wait, also after a real step of both followers' clocks with two replicas down.

**Rejected without an implementation.** Treating a jump of two peers' wall clocks as a gap: a real step of those two would leave no replica with a time.

**Tests.** `test_leader_whose_clocks_stopped_extends_no_deadline` and `one_message_reveals_a_pause_that_stopped_both_clocks`.

**Cost.** Seven bytes in each peer message. [Followers with fast clocks](fast-follower-moves-ledger-time.md) could then advance ledger time. Replicas of b509b2b send no time.
