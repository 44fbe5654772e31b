# One bank's batch with long timeouts makes other banks' checks get 429, or expire

Found by an independent model tester. The refusals are fixed.

**How it showed.** Two groups had their workers' links limited to 100 Mbit/s, and five banks offered 8 default checks per second in total. A sixth submitted 200 checks with
60 s timeouts at once. Of the others' 211 checks, 35 got 429 for `past_cutoff`, including 32 of 40 in an interval in which the admitted ones took at most 0.15 s.
With 300 such checks kept open, 14 of 232 were refused, and 13 of 237 at 200 Mbit/s. None was refused before the batch, or with unlimited links and the default policy.

**Cause.** `Allocator::get_required_ledger_time_ms` was 1.5 times the mean duration of all jobs, including deferred ones, which a default job overtakes.
It reached 3.6 s, which exceeds the default timeout.

**Fix.** The mean covers only the jobs that were not deferrable at their admission. It has no cost: a deferrable job has over 4 s left, and so never met this limit.

**Test.** `deferred_jobs_do_not_refuse_the_default_timeout` failed before. On real processes with 300 open checks, 14 of the others' 190 got 429 before the fix, and none of 195 after it, in one run each.

**Expiries, which are open.** With 40 such checks under a policy of 2,048 scenarios, 15 of 75 and 9 of 123 of the other banks' admitted checks expired at 100 Mbit/s. At 300 Mbit/s, 60 of them expired none.
The logs show stalled epochs and replaced members, as in [HANG24](slow-worker-links-expire-jobs.md). Deferrable jobs can take three quarters of a group's slots and stock at once,
and `is_capacity_proven` ignores them even when they are leased. This case has no test of its own.
