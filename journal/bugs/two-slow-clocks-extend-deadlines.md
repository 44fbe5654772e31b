# Two slow clocks kept jobs live after their deadlines (RESULT19)

Found by an independent model tester.

**Symptom.** With clock errors of -135, -135, -45 and +20 ms, and the exact replica stopped, reads 10 ms after the deadline returned `leased`.

**Cause.** The anchor was the median of the three closest clocks. Two wrong clocks near a good one made it 150 ms slow, and the cut-off allows 100 ms.

**Fix.** Any three clocks include a good one, so the third lowest upper bound of the clocks is at most 50 ms slow. The anchor is at least that value
less 50 ms. Taking the latest of the three instead would let one wrong clock add 100 ms.

**Test.** `three_correct_clocks_bound_the_lag_at_any_delays`, which has the reported case and 2,000 seeded ones with asymmetric delays.

**Cost.** None while the clocks agree within 50 ms and round trips are below 100 ms.
