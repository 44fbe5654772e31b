# Second agents under CPU contention

`second_agents_keep_every_check_complete` failed on a busy host, concurrently with cluster tests and consensus simulations: 3 of 185 checks got 429,
the 202 took p50 284 ms and p99 3,070 ms, and the longest write outage was 3,264 ms. The suspects were the two waits added since 1ae7cd0:
for the sibling's copy of a charge, and for the shards' record of a book.

## Comparison

Each pair of runs used the test's `bulwark bench` arguments and faults, with debug builds of both versions at the same time on the same cores.
The host had 32 cores and a load average of 40 to 74, so other processes used those cores too. Each cell has one value for each run.

| Cores for the pair | Version | 429s of 185 | 202 p50 (ms) | Longest write outage (ms) | CPU-ms per job | Of which agents |
|---|---|---|---|---|---|---|
| 13 | 1ae7cd0 | 0, 0, 0 | 17, 23, 25 | 161, 214, 248 | 130, 127, 127 | 57, 56, 56 |
| 13 | current | 0, 0, 0 | 20, 26, 28 | 427, 428, 507 | 136, 136, 133 | 65, 64, 61 |
| 4 | 1ae7cd0 | 0, 0 | 75, 56 | 2354, 1699 | 102, 94 | 39, 35 |
| 4 | current | 0, 0 | 76, 47 | 1920, 475 | 106, 106 | 41, 43 |
| 3 | 1ae7cd0 | 3, 8, 36 | 206, 279, 250 | 3874, 4239, 3720 | 87, 92, 106 | 31, 34, 36 |
| 3 | current | 33, 38, 25 | 278, 434, 177 | 2890, 2834, 3836 | 111, 118, 111 | 44, 48, 45 |
| 2 | 1ae7cd0 | 31, 125 | 310, 160 | 3577, 5788 | 91, 396 | 31, 141 |
| 2 | current | 29, 109 | 206, 448 | 4973, 3773 | 118, 176 | 47, 68 |

No run had an incomplete check or a violation.

## Findings

- CPU contention alone reproduces the failure. 1ae7cd0, which has neither wait, refused 3 checks with p50 206 ms and p99 3,277 ms in its first run on 3 cores.
  In all ten pairs, either both versions refused checks or neither did.
- The current version has less headroom. On 3 cores it refused 96 checks against 47, and its agents used 24 to 42% more CPU time per job. That was not profiled.
- With enough CPU time, the longest write outage is 215 to 266 ms longer. That matches the 250 ms `DETACHMENT_TIMEOUT` for a paused or isolated sibling, and caused no refusal.

## Decision

The product and the test are unchanged: 429 is the specified answer to overload. A shorter `DETACHMENT_TIMEOUT` was not tried, since it would save at most 250 ms of 3,264,
and cause more register writes on a slow host. The test asserts that nothing is refused, so it needs about two cores (20 jobs/s at about 100 CPU-ms each) that other tests do not use.
