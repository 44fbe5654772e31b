# BUDGET4: late retries of refused checks double the burst

**Found by** an independent model tester.

**Symptom.** Three checks were refused, and retried just before the window ended. Together with new checks, they gave six verdicts at once.

**Cause.** A retry kept the time of its charge, whose unit had already drained.

**Fix.** A unit counts from the job's newest deadline, as if it had been refunded and charged again. The retry is denied if that takes the level above the capacity. Siblings take over the later time.

A maximum age for free retries was rejected. Any age leaves some excess, and a retry at that age would need a second unit until the first is refunded.

**Test.** `late_retries_and_new_jobs_share_one_burst` and `late_retry_at_either_agent_takes_its_unit_from_both`. Both failed without the fix.

**Cost.** A late retry can get 424 if newer checks have used the budget.
