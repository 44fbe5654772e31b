# Generation in tiles, with fused kernels

**Problem.** The workers bound the capacity. In a saturated cluster, the arithmetic of generation and the clearing of its memory were about 38% of their profile. A batch is 2 MB at each seat, in 177
allocations, and each level made several passes over it, so every pass missed the core's 1 MB cache.

This entry is about a Zen 5. The machine on which we measure capacity turned out to have [no AVX-512](workers-without-avx512.md), and to be bound by arithmetic.

**Method.** The profile `simulation`, on a host whose 32 virtual cores were all busy (load 40 to 150), without hardware counters. Variants ran at the same time on the same cores, three times.

## What each change gains

`job_cost` on one core, CPU-ms for a job, with 0.2 to 0.3 for its evaluation:

| | Run 1 | 2 | 3 |
|---|---|---|---|
| Before | 3.30 | 2.82 | 2.76 |
| Tiles, fused kernels and reused memory | 3.46 | 2.99 | 3.00 |
| The same with prefetching | 2.78 | 2.38 | 2.32 |

`group_rate` with batches of 16 rows, which adds starting one batch at a time: 6.33, 5.48 and 5.37 CPU-ms before, and 5.81, 4.84 and 4.83 after.

**Tiles alone lose.** I expected them to gain. A tile's column is 1.4 kB, too short for the hardware's prefetcher, so each gate waited for its first touch. Requesting the columns two gates ahead fixed that.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How many passes | One for all steps that the messages allow. A seeded seat takes three levels in one, and the king draws its sharings only once the ring's messages are there. | Smaller batches keep the same data cold between levels, and multiply the messages |
| Which kernels are written twice | The four that read streams, and the king's powers. Packing and the updates stay portable, since their scratch columns are in the first-level cache. | Portable loops with small weights: guests' weights take up to 33 bits, which IFMA covers and a 32-bit product does not |
| Square roots | Limbs of 9 and 52 bits, in which a square takes 13 instructions and needs no reduction, against 17 | One inversion for many roots would save 6% of them |
| Erasing | A new batch overwrites a used one. One that waits for 500 ms is erased. | Never erasing: used shares and the openings give a member's shares of old inputs |
| Several new batches | One starts in each turn, and only while no lease has work | All at once: a lease of 64 rows started 14, and its first round waited for them |

The rank tests cover the portable gates. `every_instruction_set_and_reused_memory_give_the_same_messages_and_shares` compares the fused ones with them, also for guests' points.

**Cost.** A batch keeps its nine temporary columns, which is 5% more stock memory. A row's blocks are in two or three tiles instead of one run, which slowed evaluation by about 0.06 ms.
