# Entries and messages per second

## Problem

The cost of replication is per entry, not per byte: eight messages and five fsyncs. A profile at 100 jobs/s had 69% of
its samples in the kernel, the largest part in context switches. At 20,000 jobs/s the layer costs 0.06 to 0.08 CPU-ms
per job, and at 500 jobs/s about 1, for the same number of entries.

## Options

500 jobs/s, five replicas on one thread without sockets, three alternating runs at a load average near 60. Between
machines each message adds about 130 µs, which the last column computes.

| Variant | Entries/s | Messages/s | CPU-ms per job | Median commit | Added between machines, ms per job |
|---|---|---|---|---|---|
| No spacing | 500 to 640 | 4,100 to 5,200 | 1.01, 0.90, 1.43 | 1.2 to 1.5 ms | 1.2 |
| **2 ms between entries** | 310 | 2,600 | 0.77, 1.06, 0.95 | 2.5 ms | 0.7 |
| 5 ms between entries | 162 | 1,400 | 0.60, 0.61, 0.71 | 4.3 ms | 0.4 |
| 2 ms, with openraft's commit notifications | 315 | 5,100 | 0.87, 0.94, 0.97 | 2.4 ms | 1.3 |

- The spacing counts from the previous entry, so an idle leader adds no delay. Tokio rounds timers up, which makes 2 ms
  about 3. The load generator itself wakes at most once a millisecond, so the first row understates unspaced traffic.
- 5 ms saves a third of the CPU and adds 2 ms to each of a job's commits. It is the better setting where CPU is scarcer
  than latency; set `min_entry_interval`.
- openraft sends an empty request to each follower whenever the commit index moves. Dropping those halves the messages.
  Without sockets the CPU gain is within the noise; it is for real networks. Followers serve no reads, so their later
  application costs nothing. To get the last row, remove the filter in `stream_append`.
- Allowing only one entry in flight would batch without a timer, but at a 20 ms round trip each command would wait for
  half of the previous one. It was not built.
- Four runtime threads instead of one cost 2.25 against 1.67 CPU-ms per job (one run each), in wake-ups across threads.
  A replica should get no more threads than its load needs.
- At 20,000 jobs/s, no spacing gave 694 entries/s and the same CPU per job.

## Fewer fsyncs and wake-ups

In a cluster, a shard at 250 to 500 jobs/s cost 1.4 to 2.5 CPU-ms per job, and five idle replicas 500 to 600 CPU-ms/s. A profile at 500 jobs/s had
57% of its samples in the kernel, a third of all in context switches and wake-ups. The idle cost was not heartbeats, as I first assumed: 20 groups
report five times a second, and each report was an entry.

One 12 KB write and fsync after 3 ms of sleep costs 260 to 400 µs of CPU on this virtual machine, and three context switches, whichever way it is
done: reopened or open file, over zeros or appended, `O_DIRECT` with `O_DSYNC` or `fdatasync`. Direct I/O was 10 to 20% cheaper and was not worth aligned
frames. At 330 entries/s, even three fsyncs per entry are 0.6 ms per job. So only fewer fsyncs and wake-ups help.

`shard_benchmark --rate 500`, three phases each, one variant after the other on a host that was also compiling. Each row adds to the one above.

| Change | CPU-ms per job | Median, ms | Idle, CPU-ms/s |
|---|---|---|---|
| None | 5.15, 5.07, 5.05 | 16 | 620 |
| One thread replicates, one serves clients (`ledger-throughput.md`) | 4.04, 3.91, 3.85 | 15 | 320 |
| **Two followers get a request every 31 ms** | 2.87, 2.75, 2.62 | 14 | 290 |
| **Reports of idle groups and acknowledgements wait for another entry** | 2.96, 2.59, 2.67 | 13 | 130 |
| `min_entry_interval` of 4 ms (not kept) | 2.37, 2.35, 2.35 | 17 | 120 |

Deferring followers did not raise latency, although a commit now waits for all three of its writes: the five replicas share one disk here. In the
simulator, pausing two followers delays writes by at most 36 ms, with and without it. The median failover at a 20 ms round trip rose from 349 to 360 ms,
since only followers with the whole log can win.

### The interval on a saturated host

There, all four followers used the same CPU again: commits take longer than the 8 ms after which deferred followers are served, and entries still left
every 8 ms.

| Interval | Setting | Ledger CPU-ms per job | Median to the callback, ms | p99, ms |
|---|---|---|---|---|
| Twice the commit latency, at most 8 ms | Shard alone, 500 jobs/s, side by side | 2.14 to 1.81 | 12 to 16 | 30 to 32 |
| The same, at most 12 ms | 60 groups, 1,500 jobs/s, one run each | 1.46 to 1.28 | 421 to 638 | 1,703 to 2,125 |
| **Mean less minimum commit latency, at most 31 ms** | Two clusters side by side, 25 groups, 650 jobs/s each | 2.02 to 1.60 (all processes: 18.1 to 17.3) | 458 to 578 | 1,647 to 1,609 |
| The same | The same, 40 groups and 900 jobs/s each: overloaded | 2.09 to 1.59 | 1,634 to 2,153 | 3,523 to 4,240 |

The first rule costs latency on an idle host and over long round trips, and existed only as an experiment. The second leaves both alone, and was kept
(commit e657959; its parent is the other side). It is a real trade-off: under saturation the median rose by a quarter or more in every comparison, by more than
three longer intervals explain, and I did not find out why. Side by side, both clusters share the CPU that one saves, which hides that part of the gain.

The aim of 0.8 ms per job at 500 jobs/s was missed. What remains is flat: the leader has half of it, for about four client requests per job on cold caches.

## One round trip at any distance

The slowest of 300 writes, one per millisecond, in the simulator with three seeds. Each row undoes one change.

| Variant | 20 ms round trip | 70 ms |
|---|---|---|
| As it is now | 25 to 26 ms | 74 to 75 ms |
| At most 32 entries and 16 requests in flight | 24 to 25 ms | 82 to 84 ms |
| Queueing delay measured from the shortest commit, after the round trip rose from 10 ms | 32 to 33 ms | not reached |

Serving all four followers at once on a distant network, and overlapping read rounds, were not measured apart. A read can still take two round trips on an idle shard, since openraft keeps one heartbeat in flight.

A latency test of reordered requests passed without the sequencer: jitter counts as queueing delay, which spaced the entries beyond the jitter. A directed test replaced it.
