# HANG24, C15: with every worker's link full, admitted jobs expired and healthy members were evicted

**Found by** a model's measurements.

**Symptom.** With every link at 100 Mbit/s and an overload, 86 to 98% of the admitted jobs succeeded. Every expiry followed the replacement of a healthy member.

| Cause | Fix |
|---|---|
| A group reported its production from the times between finished batches, which finish together on a full link | The report uses each batch's age over the batches that ran at its start |
| The queue of unfinished batches forms at any one of five equal links, which looked like a slow seat | [Each king measures its own link](../uniformly-full-links.md), and allows a seat the time that it would need itself |
| That queue also silenced the epoch at the coordinator, which ended it as stalled | The stall timeout adds the time that two members report for the queue |
| Heartbeats waited behind a lease's shares on one connection, for over the suspicion timeout | Rounds and inputs have their own channel, `worker_rounds` |

**Result.** With the first three fixes, four runs on processes had 326 of 326, 328 of 335, 373 of 373 and 202 of 216 jobs on time. With the last, six runs had 406 of 407, and all of 418 to 435,
without a suspicion or an eviction.

**Tests.** `uniformly_full_links_evict_nobody` failed at each of its six capacities without the second fix, and at two without the third. `test_admitted_jobs_meet_the_default_timeout_on_full_worker_links`
covers the last, and failed in about half of the runs without it.

**Cost.** Four more connections for each member, and heartbeats no longer share a write with rounds.
