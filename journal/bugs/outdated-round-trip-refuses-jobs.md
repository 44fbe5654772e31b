# A network that became slow caused refusals below the capacity

Found by an independent model tester, in the unreleased fix of [HANG25](cold-shard-admits-too-much.md).

**How it showed.** Every process of an idle cluster with two groups and six banks got a delay of 30 ms. In three runs, 6 to 34 of 212 checks at 50 jobs/s got 429, and so did 1 to 13 of a
burst of 48. Three runs before that fix had no 429, nor had one with the delay from the replicas' start.

**Cause.** The allowance of an idle shard followed the shortest round trip that its leader had ever measured.

**Fix.** While the shard has no queue, each measurement replaces the bank's minimum.

**Test.** `idle_shard_admits_the_peak_after_its_network_has_become_slow` failed before.

**Cost.** If most banks' heartbeats are delayed at once, an idle shard allows up to 15 jobs for each group until the next ones.

## Bursts at an idle shard

**How it showed.** After that fix, 0 to 3 checks of the burst still got 429. Without any delay, so did 2 to 8 of a burst of 18 checks with 500 ms timeouts.

**Causes.** The leader divided a burst's first results by 500 ms or 1 s of mostly idle time, which understated the capacity. Its hold of 250 ms could also end before any result.

**Fix.** It divides the results by the time for which they were live. It holds a job for two fifths of its remaining time, at most 1.2 s, and checks 16 times.

| Refused in three runs of the queueing model, at a capacity of 100 jobs/s | b509b2b | Before | Longer hold alone | Both |
|---|---|---|---|---|
| 18 jobs, 500 ms timeout, 150 ms delay | 0 | 9 | 9 | 0 |
| 48 jobs, 1.5 s, 400 ms | 0 | 41 | 4 | 0 |
| 60 jobs, 2 s, 720 ms | 0 | 38 | 2 | 0 |
| 100 jobs, 3 s, 720 ms | 0 | 74 | 32 | 32 |

A hold of three fifths refused fewer near the capacity. It was not kept, since it admits jobs with less time and delays a 429 by 1.8 s.

**Test.** `idle_shard_admits_a_burst_below_its_capacity`. Each of its bursts had refusals before.

**Cost.** A 429 for the backlog comes after up to 1.2 s at the leader.

**What remains.** A burst that needs over about half of its timeout can still get 429, and so can 50 jobs for each group on a very slow network. b509b2b admitted those, but also expired most of
a burst that was twice as large. Until the first results, a fast and a slow cold shard look the same. `idle_shard_on_a_slow_network_admits_a_large_burst` is expected to fail.

An allowance up to five times as large on slow networks served 97 instead of 94 of that test's 100 jobs. The rest get no credit at their agents. It was not kept, since 8% instead of 7% of a slow cold
shard's jobs expired with it.
