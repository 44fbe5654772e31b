# The online phase: five trade-offs on real machines

## Method

Each alternative is one commit on b6aff3b ("base": three active members, a king that opens each round, commitments piggybacked on a
round, the 3-round Legendre comparison on circuit-dependent triples). Merge 17cfbf8 keeps them reachable. All run just over 50,000
triples per job. Every answer was checked, and none was wrong.

- **Between machines:** 4 groups on 20 one-core VMs, five 2-core replicas, 60 agents on two 8-core VMs, 2 ms round trip. 15 s at 100
  jobs/s, then 12 s at 420, which is above capacity. One run each, and two for base and all-to-all. The second series below has three.
- **20 ms:** the same VMs with a 20 ms round trip on every link, 12 s at 100 jobs/s, one run.
- **Loopback** and **pauses:** 8 groups at 200 jobs/s on one 8-core VM, three alternating runs of 12 s. The pauses hit 200% of the
  workers per minute for 50 to 2,000 ms. We used three VMs, whose speeds differ by up to 1.5 times, so each has its own base row.

| Design | Commit | Online messages, hops | MB per job | p50 / p99 between machines, ms | Saturated jobs/s | p50 / p99 at 20 ms |
|---|---|---|---|---|---|---|
| Base | b6aff3b | 40, 18 | 3.10 | 54 / 123, 52 / 121 | 351, 348 | 357 / 471 |
| Five active | 30de30b | 68, 18 | 3.31 | 54 / 119 | 326 | 355 / 453 |
| **All-to-all** | e39d130 | 52, 12 | 3.20 | 47 / 102, 44 / 111 | 376, 370 | 295 / 382 |
| Signing batched across jobs | 41c5428 | 40, 18 | 3.10 | 52 / 114 | 344 | 376 / 471 |
| A commitment round per job | e5b7a98 | 44, 20 | 3.10 | 52 / 116 | 351 | 398 / 501 |
| Generic Beaver triples (270 scenarios) | 1c522bb | 116, 38 | 5.28 | 135 / 407 | 159 | 889 / 2,053 |
| Ripple comparison (395 scenarios) | b1a5fc0 | 764, 254 | 5.13 | 559 / 1,481 | 130 | no job finishes |

| VM | Design | Workers' CPU-ms per job | p99 on loopback, ms | p99 under pauses, ms | On time |
|---|---|---|---|---|---|
| A | Base | 11.5, 11.6, 11.6 | 45, 41, 45 | 113, 70, 51 | 100% |
| A | Five active | 12.8, 13.0, 10.8 | 39, 42, 35 | 110, 61, 40 | 100% |
| A | All-to-all | 11.6, 10.6, 11.4 | 41, 37, 44 | 83, 78, 68 | 100% |
| B | Base | 17.5, 16.6, 16.2 | 247, 162, 250 | 187, 288, 571 | 100% |
| B | Batched signing | 17.0, 17.1, 17.0 | 189, 291, 396 | 158, 301, 368 | 100% |
| B | Commitment round | 16.7, 16.7, 17.5 | 136, 193, 450 | 248, 392, 603 | 100% |
| C | Base | 16.6, 15.1, 14.0 | 151, 101, 74 | 161, 314, 118 | 100% |
| C | Generic Beaver | 73, 85, 34 (23 to 33 in the pause runs) | about 2,960 | 383, 377, 2,923 | 38% to 100% |
| C | Ripple | 42, 36, 29 | 2,941, 2,930, 1,981 | 2,938, 2,523, 2,915 | 70% to 99% |

## Second series: three alternating runs between machines

The same binaries ran on four new clusters of the same shape, one for each of fixed rate (100 jobs/s), saturation (420 jobs/s), a 20 ms round
trip and pauses. Each cluster ran the seven designs in turn, three times, for 12 s from a cold start on empty disks. The pauses hit each worker twice a minute on
average, for 50 to 2,000 ms, on the same schedule for every design of a round. These VMs were slower than the first ones, so compare within a column only.
None of the 84 runs had a violation.

| Design | Workers' CPU-ms per job | p50, ms | p99, ms | Saturated jobs/s |
|---|---|---|---|---|
| Base | 21.6, 21.2, 21.6 | 59, 56, 61 | 153, 123, 139 | 284, 290, 286 |
| Five active | 23.1, 23.1, 23.0 | 67, 52, 67 | 144, 114, 153 | 253, 266, 273 |
| **All-to-all** | 21.5, 22.0, 21.8 | 64, 52, 64 | 148, 114, 146 | 284, 291, 292 |
| Batched signing | 21.6, 21.0, 21.0 | 76, 74, 67 | 207, 202, 169 | 291, 293, 287 |
| Commitment round | 21.7, 20.1, 21.6 | 59, 66, 68 | 149, 146, 150 | 270, 281, 282 |
| Generic Beaver | 36.3, 33.6, 33.6 | 239, 187, 195 | 1069, 697, 876 | 57, 52, 46 |
| Ripple | 46.2, 44.5, 46.0 | 1082, 763, 1000 | 1748, 2022, 1925 | 57, 74, 62 |

| Design | p50 at 20 ms | p99 at 20 ms | p50 under pauses | p99 under pauses |
|---|---|---|---|---|
| Base | 367, 368, 373 | 503, 492, 485 | 55, 52, 59 | 170, 173, 288 |
| Five active | 361, 363, 375 | 478, 473, 491 | 53, 54, 63 | 155, 222, 281 |
| **All-to-all** | 300, 297, 315 | 447, 426, 454 | 48, 46, 49 | 146, 198, 157 |
| Batched signing | 390, 376, 386 | 492, 493, 525 | 57, 53, 70 | 174, 181, 276 |
| Commitment round | 401, 384, 404 | 534, 516, 591 | 61, 64, 57 | 159, 203, 195 |
| Generic Beaver | 1012, 1024, 963 | 2230, 2433, 2105 | 180, 382, 200 | 680, 1098, 909 |
| Ripple | 2 of 3,509 jobs on time |  | 1226, 1294, 705 | 2384, 2905, 2904 |

At 100 jobs/s every job was on time, with these exceptions: ripple had 89 to 100% at 2 ms and 85 to 96% under pauses, and generic Beaver 92 to 100% at 20 ms.

Every decision stands, but three claims of the first series do not:

- **All-to-all does not add 7% of capacity.** It gave 289 jobs/s against 287, within the noise. Its median is 18% lower at 20 ms and 14% lower under pauses;
  the fixed-rate cluster showed no difference at 2 ms.
- **Five active members do not improve p99 under pauses** (155 to 281 ms against 170 to 288). They cost 8% of capacity and 7% of CPU.
- **Workers on their own machines can also lose leases to overload.** See the last section.

## Decisions

**Three active, with replay.** Five active members cost 7% of capacity and 7% more bytes. They were meant to hide pauses, and gain
nothing beyond the noise there: a standby joins after one 20 ms round timeout anyway.

**All-to-all openings.** We guessed wrong here. With generic triples, all-to-all sends 2.5 times the bytes of a king, so we started
with a king. But our circuit opens only 6,387 values per job, so all-to-all adds 3% to the bytes while it removes a third of the
hops: a median 0 to 15% lower between machines and 17 to 18% lower at 20 ms. Capacity was 7% higher in the first series and equal in the second. The worker's
cost model predicts 5% less, and we have no run at 400 machines that isolates the change. It became the default
in d19e1e6. The king remains for the start, stalls and signing.

**Signing per job, with piggybacked commitments.** Batching saves no curve operation, since each job still needs its own signature,
and at 25 to 90 jobs/s per group it rarely finds two jobs to share a message. In the second series it gained 1% of capacity and raised the median by 4 to 23%.
Piggybacking saves one round trip against a separate commitment round: 27 to 41 ms at 20 ms, and up to 3% of capacity.

**Circuit-dependent triples.** Generic Beaver triples at least halve capacity and quadruple p99 at 20 ms, for fewer scenarios.

**Fewer rounds, not fewer triples.** The ripple comparison fits 37% more scenarios into the same triples, but its 125 rounds take
2.5 s at 20 ms. `mpc-sign-test.md` has the options in between.

## A warning from the losers

The two slow circuits saturated VM C's processors, and then did not degrade gracefully: up to 2.4 leases per job and 38% on time.
Leases were lost while their groups were only slow, and the repeated work slowed them further. In the first series, workers on their own machines did not
do this at 1.2 to 3 times their capacity (1.0000 leases per job). In the second, on slower VMs and from a cold start, they did: at 420 jobs/s generic Beaver took 2.1 to 2.9 leases per job
and ripple 1.3 to 1.6, and both delivered less than they did at 100 jobs/s. The five fast designs stayed at 1.0000 with no expired job. One cause is fixed in f26c0fc: renewals ran on a clock that stops while
a process is starved. A saturated 32-core machine still showed 1.03 leases per job afterwards.
