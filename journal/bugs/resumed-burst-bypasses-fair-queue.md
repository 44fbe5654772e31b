# A burst during another bank's outage shut all other banks out (LOAD2)

**Found by** an independent model tester.

**Symptom.** After the outage, the small banks got 429 for 20 s, until a burst of 8,000 checks with long timeouts had finished.

**Cause.** A suspended row holds no capacity, so the whole burst passed the fair queue during the outage. Once ready, its rows were leased before any new batch.

**Fix.** A row that resumes with over 3 s left enters its bank's queue again, and is leased in its turn. One with less time goes first, as before.

**Test.** `burst_that_resumes_after_an_outage_leaves_room_for_another_bank`, an expected failure before the fix. On processes the small banks got all 810 verdicts, and the burst all 8,000.

**Cost.** Such a batch can be split into several leases.
