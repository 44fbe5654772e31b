# A network that became slow caused refusals below the capacity

Found by an independent model tester, in the unreleased fix of [HANG25](bug-cold-shard-admits-too-much.md).

**How it showed.** Every process of an idle cluster with two groups and six banks got a delay of 30 ms. In three runs, 6 to 34 of 212 checks at 50 jobs/s got 429, and so did 1 to 13 of a
burst of 48. Three runs before that fix had no 429, nor had one with the delay from the replicas' start.

**Cause.** The allowance of an idle shard followed the shortest round trip that its leader had ever measured.

**Fix.** While the shard has no queue, each measurement replaces the bank's minimum.

**Test.** `idle_shard_admits_the_peak_after_its_network_has_become_slow` failed before.

**Cost.** If most banks' heartbeats are delayed at once, an idle shard allows up to 15 jobs for each group until the next ones.

**What remains.** In three runs after the fix, the load got no 429, but 0 to 3 checks of the burst did. Without any delay, 2 to 8 of a burst of 18 checks with 500 ms timeouts get 429
since the fix of HANG25. Neither has a test.
