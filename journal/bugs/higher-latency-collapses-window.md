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

**What remains.** A rise to 200 ms, or one during an overload, refuses checks for up to 20 s in the model, since each round then takes over a second.

A second independent model tester raised the round trip from 20 to 150 ms gradually. Up to 80% of the checks were then refused for 5 to 10 s, and none with 28eb9ef9. That is open, and has no test.
