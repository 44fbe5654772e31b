# The cost of a job in the ledger

Measured with `examples/shard_benchmark` on a machine at a load average of 50 to 250, so rates say more about the machine than about the code.

## At high load

The leader takes 0.16 to 0.18 of a job's 0.3 CPU-ms. Its profile is flat except for Ed25519 verification, at about 30%; the largest other symbols
are `mi_free` (4%) and the removal of a job from its queues and leases (3.5%). With two runtime threads that bounds a shard near 12,000 jobs/s.

| Option | Jobs/s | Cost |
|---|---|---|
| Two runtime threads (commit 316a0b3) | 10,051, 12,032, 10,411, 2,827, 8,999, 9,445; the best run used 1.9 cores | |
| Four runtime threads, 5 ms between entries | 7,879, 8,471, 13,932 | At 500 jobs/s, 2.2 to 2.8 CPU-ms per job instead of 1.7 to 2.1 |
| **Two, and reports of 8 or more completions on a blocking thread** | 8,736, 9,300, 10,016, 14,898, 5,417, 2,261; the best run used 2.35 cores | None at low load, where reports are smaller |

The noise is larger than the differences. The last option was kept because it lifts the bound of two cores and costs nothing below it. 20,000 jobs/s
needs about 3.3 cores at the leader, and was not reached here. Batch verification was not tried: it accepts signatures that a receipt's verifier may not.

## At low load

The cost is per entry: about 1,000 CPU-ms per second for a shard, at 100 jobs/s as at 500.

| Interval between entries | CPU-ms per job at 100/s | Median | At 500/s | Median |
|---|---|---|---|---|
| 2 ms | 10.6 to 11.0 | 9 to 10 ms | 1.7 to 2.1 | 22 to 34 ms |
| 5 ms | 6.7 to 8.0 | 19 to 20 ms | 1.3 to 1.4 | 31 to 34 ms |
| **0.6 ms per command of the previous entry, from 2 to 8 ms** (measured 35 minutes later) | 9.4 to 9.9 | 11 to 12 ms | 2.3 to 2.5 | 16 ms |

A job waits for three entries, so 5 ms costs 10 ms of latency for a third of the CPU. The adaptive interval keeps the latency at low load and caps
entries at 125 per second at high load, where 2,500 jobs/s cost 0.61 to 0.66 CPU-ms each. I expected it to gain at 500 jobs/s too, and the table shows no
gain there; the runs were not alternated. Where CPU matters more than 10 ms, raise `min_entry_interval`.

## Open

With 4,096 jobs in flight and the machine at a load average near 250, the shard changed leader about every two seconds for a minute. Each change makes
every client send its 5 KB again. Whether CPU starvation alone kept this going, or the retries did, was not separated.

## On quieter machines

The figures above came from a saturated host. Once it was mostly free, the same code did 17,300 to 17,700 jobs/s with 2,048 jobs in flight, and
17,200 to 20,200 with 4,096, without a refusal. So the earlier bound was mostly starvation.

On an idle 8-core VM, 10 million retained jobs against 1 million gave 21% less throughput (medians 10,377 against 13,203), a 28% longer restart
(0.60 against 0.47 s) and the same memory. That misses the 20% target on two of three counts. The first phase after the prefill is the worst
(7,611), which suggests cold caches or unfinished compaction; it was not profiled.

The earlier runs, at a load average of 120 to 550, with the stores on tmpfs:

| | 1 million | 10 million |
|---|---|---|
| CPU-ms per job | 0.37, 0.30, 0.35 | 0.68, 0.38, 0.42 |
| Jobs/s | 2,829 to 4,680 | 1,376 to 2,129 |
| Restart | 0.66, 0.52, 0.49 s | 2.72, 0.80, 0.79 s |
