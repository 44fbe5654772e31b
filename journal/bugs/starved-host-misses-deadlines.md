# HANG27: on a starved agent or host, admitted jobs miss their deadlines

**Found by** a model's measurements.

**Symptom.** With one agent short of CPU time, 98.4 to 100% of the admitted jobs were on time. A running bank was named missing, and banks within their share
were refused.

It is no regression. With a cluster on one core at 250 jobs/s, 53 and 61% were on time with the release b509b2b, and 65 and 84% with ddbc0f5.

**Cause.** Mostly the [cold start](cold-shard-admits-too-much.md). The agents collect over a hundred checks before a heartbeat lowers their credits. That starves the workers and the ledger
for seconds, in which leases expire.

**Fix, in part.** That of the cold start. A development build on one core had 28% on time before, and 50% and 100% after; intermediate versions had 85 to 100%. With one starved agent, all 230
admitted jobs of one run succeeded, and no bank was missing.

**What remains.** Jobs that were admitted before the collections starve them.

**Test.** `test_admitted_jobs_meet_the_default_timeout_on_a_saturated_host` in `tests/test_load.py` is expected to fail.

A later optimized build had all of 424 to 486 admitted jobs on time in five runs. A development build with the rewritten scheduler, whose core other tests shared, missed the 99% in two of 13 runs, with 90 and 94%.
