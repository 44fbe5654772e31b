# STALL12: after one small check, each pause discarded the pool

**Found by** an independent model tester, on processes.

**Symptom.** After one check of a small policy, each pause of a member discards about 50,000 of the pool's 60,000 blocks, and 15 to 25% of the checks get 429.

**Cause.** An offer has eight ranges. Remainders that only a small job fits filled seven, and the coordinator then withdrew the newest ended epoch, which had the stock. A trial's blocks had no range either.

**Fix.** The coordinator keeps the six ended epochs with the most blocks, which leaves a range each for the main epoch and a trial.

**Test.** `remainders_that_fit_only_a_small_policy_displace_no_pool`. It failed without the fix.
