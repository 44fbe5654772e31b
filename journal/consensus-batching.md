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
