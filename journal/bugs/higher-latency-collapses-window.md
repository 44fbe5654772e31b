# A lasting rise of the latency made the leader refuse nine checks in ten

**Found by** an independent model tester, on processes.

**Symptom.** After the round trip had risen from 20 to 150 ms, 85 to 94% of a steady 150 checks/s got 429 for the rest of the leader's term. Release 28eb9ef9 refused none.
With an fsync of 300 ms nothing was refused until one burst, and then as much.

**Cause.** The scheduler compared the votes' and the commits' times with their shortest values ever. A higher latency was therefore a queue for good, and the target's upper bound could lie below the delay.
The window did prove that a smaller load was no faster, but that changed neither comparison.

**Fix.** Each of the two times has a baseline, which rises to any delay that the scheduler's load cannot have caused: one that doubles at once and stays constant while no row is held back, or one that half of the load does not shorten.
The target is at least twice the flight that the baselines add up to. This replaces the commit that was measured with at most two rows in flight.

| Attempt | Result in the model |
|---|---|
| The baseline follows any delay that lasts 400 ms without a backlog | At 1.4 times the capacity, the queue grew slowly enough to count as latency. The target reached 3 s, and jobs were late. |
| The smaller load is compared with any flight above the target | After a fivefold loss of capacity, that flight had started before the loss. The false proof released 433 rows at once, and 4% were late. Only later flights count now. |

**Tests.** `lasting_rise_of_the_round_trip_refuses_nothing` (72 to 74% refused without the fix) and `refusals_end_after_a_burst_although_the_latency_has_risen` (35 to 93%).
On processes, both of the tester's scripts refused nothing outside the burst.

## A gradual rise

A second independent model tester raised the round trip from 20 to 150 ms gradually. Up to 80% of the checks were then refused for 5 to 10 s, and none with 28eb9ef9.

**Cause.** In the leader's own samples, that rise equals an overload of 10%. Only a smaller window told them apart, and each of its rounds took over a second.

**Fix.** The latency is measured where the leader's load does not pass. Each follower reports its round trip to its peers and the duration of its log writes with its answers to probes.
The second shortest of each, and at most the leader's own shortest round trip of the last 400 ms, are lower bounds of the baselines.

| Attempt | Result |
|---|---|
| The followers report their shortest round trip of 600 ms | At 150 ms their probes are 670 ms apart, so the report was probably often empty. The model passed, and the script refused 30%. |
| They report their last write | One with two fsyncs doubled the target for a moment. It is now the shorter of two. |
| The rule for a sudden rise is deleted | Votes that take 300 ms longer at all banks left 50% refused for good. No replica sees that delay, and the agents' reports subtract a busy journal's time. The rule stays. |
| A steady load may have 1.45 s in flight | Not built: a slight overload would have that queue too. |

**Tests.** `gradual_rise_of_the_round_trip_refuses_nothing` (up to 40% refused without the fix), and `path_delays_follow_the_network_and_the_disks_and_no_queue_at_the_leader`.
On processes, the script had all 6,012 checks approved, and a cold shard at 150 ms all 1,204.

In the model, a cold threefold overload at 150 ms now uses 50 to 100% of the capacity, where it used 17 to 80%.
On the seeds 401 to 403, which nothing was tuned on, the 15 misses with slow disks are gone, and no other kind of miss is more frequent or larger.

**Cost.** A probe's answer has two more fields. The model's reports are exact and 900 ms old, while real probes and writes also wait for a CPU. So the baselines can rise with the queue of a saturated host.
In alternating runs on a busy machine, `test_load.py`'s saturated host had 95 to 98% on time, and 95 to 100% before. One further run had 91%. Its full ledger links had all of 377 to 398 checks on time, as before. Each ran three times.

**What remains.** A latency that only the agents or the workers have is still inferred. If all votes suddenly take 500 ms longer, half of the checks are refused for 4 s, as before: `long_sudden_delay_of_all_votes_refuses_nothing` is expected to fail.
