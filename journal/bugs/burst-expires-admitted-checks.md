# The admitted checks of a burst can expire (open)

**Found by** an independent model tester, in 848b9e0b and in b6d68b0b.

**Symptom.** After 5 s at 2 checks/s, 100 checks with a timeout of 1 s arrived at a round trip of 20 ms. On two cores, 24 to 47 of about 80 admitted ones expired. None did on four cores, or with the default timeout.
The model has 10 of 55 late in such a burst. At a round trip of 150 ms, an eighth of its bursts' jobs are late with the default timeout.

**Cause, by reading.** The last batch starts on a flight time that small batches have shown.

**Attempt.** 879e0773 gave every such row a margin, and none expired. But it [refused 90% of bursts that could finish](starved-host-misses-deadlines.md#margins-before-the-first-refusal), so a lone burst has no margin again.

**Test.** `burst_beyond_the_capacity_finishes_its_admitted_jobs` is expected to fail.
