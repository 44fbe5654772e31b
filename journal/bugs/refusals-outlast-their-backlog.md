# On a slow shard, refusals outlasted their backlog

**Found by** an independent model tester of 848b9e0b.

**Symptom.** At a round trip of 300 ms and 50 checks/s, a short backlog started 429s for 98 to 100% of the checks, for as long as the load lasted. The same shard carried that load after a warm-up.

**Cause.** Under overload, the time that a waiting row needs exceeded the whole timeout, so only rows younger than 200 ms could start. Since 8731b2c5, the queue offered a bank's later row only if it had that time too. So the first row blocked all new ones, the rate decayed, and each refusal renewed the overload.

**Fix.** The queue and the groups use one rule, `RowDemand::has_waited`: a row that has not waited is offered too.

**Test.** `refusals_on_a_long_round_trip_end_with_their_backlog`. Without the fix, 86 and 130 of its last 1,450 checks are on time, and all are with it. The tester's script passed in four of four runs.

**Cost.** These are sums of eight runs of the model at 879e0773, each with 60 s of 50 checks/s. More rows start where a flight takes nearly the whole timeout, and more of those are late.

| Run | On time before | After | Late before | After |
|---|---|---|---|---|
| Round trip of 270 ms | 17,584 | 23,725 | 296 | 155 |
| Round trip of 300 ms, and a pause of the workers | 2,191 | 8,672 | 1,471 | 4,595 |
| Fsync of 400 ms | 23,733 | 24,372 | 23 | 111 |
| Fsync of 500 ms | 13,642 | 15,404 | 4,547 | 5,231 |
| Fsync of 150 ms, timeout of 1 s | 15,848 | 12,849 | 225 | 911 |

**What remains.** The last row is worse in both counts. On processes, about 70% are refused there with and without the fix. `shard_with_slow_disks_admits_checks_with_a_short_timeout` is expected to fail.
