# A shard with a long history

**Target:** with 25 million retained jobs, capacity and p99 are within 10% of an empty shard's, a replica restarts in under 10 s, and one is rebuilt without a missed deadline.

`shard_benchmark` with the ledger of 02b9f7d0, profile `simulation`, on an idle 32-core VM. The page cache had the whole store.

| At `--rate 3000` | Empty | 4 million jobs |
|---|---|---|
| p50, in nine phases of 3 s | 22 to 25 ms | 22 to 24 ms |
| p99 | 35 to 50 ms | 34 to 37 ms |
| CPU-ms for a check | 0.68 to 0.78 | 0.66 to 0.78 |
| A follower is ready after SIGKILL, one run | | 0.2 s |
| It is rebuilt from an empty directory, one run | | 57 s. Every check was on time: p99 84 ms, at most 193 ms. |

At that rate, 25 million jobs would be rebuilt in six minutes or more. That was not run.

**25 million jobs meet the other targets** at 651331e4; [the manual](../docs/internals/ledger.md#performance) has the table. The medians of nine phases differ by +1% in capacity and +5% in p99.
The first empty run directly followed the prefill of 403 s, and was the slowest. Without it they differ by -3% and +8%. The capacity is that of 1,024 checks in flight.

**The benchmark's hang.** A bank or a group that failed only printed its error, and its jobs then waited for ever. That error now ends the run.

## Open: 424 from a saturated leader

With `--concurrency 4096` and no rate, the shard carries 8,900 to 9,500 checks/s. Five of six such runs, with or without a history, ended because a check got 424: 14 to 60 banks "did not answer in time".
The benchmark's banks answer at once, so the delay is in the leader or in the generator's one process. Overload should give 429. The cause is not known. At 651331e4, three of three runs ended so.

## Open: a cold shard with slow disks

If every replica's fsync takes 300 ms from the start of the load, the scheduler admits about one check a second, whose 202 then takes 1.8 s. At 100 checks/s for 70 s, 0.2% were on time in each of four runs, and 0.3% in two runs of 651331e4.
The same fault after 8 s of load at 30 checks/s [costs none](bugs/lookups-wait-for-manifest.md).
