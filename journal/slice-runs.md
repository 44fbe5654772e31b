# Batches on the slice

**Question.** On one 32-core machine, all processes compete for the same cores and memory, and the round trip is zero. So it cannot show what batches give on one-core workers with a network between them.
What are the capacity, and p50 and p99 at 500 checks/s and a 20 ms round trip, beside 1ae7cd0 on the same machines, and which role bounds them? The smallest cluster that answers this is one full shard, since the leader's and the agents' cost depend on its rate.

**Method.** `docs/performance.md` has it, with the summary. 144 cores, 37 core-hours, of which 6 went to a first series with a wrong option. No run had a violation or an incomplete verdict.

| Run | 1ae7cd0 | bc98d605 |
|---|---|---|
| 500/s, 20 ms: p50 / p99, ms | 383 / 742, 422 / 874, 383 / 612 | 220 / 435, 220 / 374, 213 / 458 |
| To the 202 | 193 / 488, 226 / 648, 191 / 376 | 83 / 141, 84 / 128, 79 / 130 |
| CPU-ms in agents, ledger and workers | 22, 4.5, 21.6 | 12.5, 3.5, 14.6 |
| 3,500/s, 2 ms: goodput, and in the last 10 s | 625 and 678, 635 and 478, 588 and 648 | 1,494 and 1,802, 1,653 and 1,795, 1,604 and 1,763 |
| Admitted checks on time | 100%, 99.96%, 100% | 100% |
| MB for each check | 3.5 | 3.0 |

These machines are slower than those on which 1ae7cd0 reached 902/s.

**Findings.**

1. The capacity is 2.6 times that of 1ae7cd0 over 20 s, and 2.8 to 3.0 times once it is level, against a target of 3. The stock falls from 4,000 checks to about 700 and stays there, so generation bounds it.
2. We expected the workers' arithmetic to be the bound, as on one machine. In one sample of 5 s, a worker had 23% of its core, the tunnel's process 23%, the machine's control process 13%, a kernel thread 8%, and the hypervisor took 18%; 15% was idle.
   So on these machines, fewer bytes and packets for each triple would gain more than faster kernels.
3. **A cold overload starts badly.** The checks on time in the first seconds were 862, 23, 218, 549, 589, 864, 1,390 and 2,736 in the worst run, with a full stock. 1ae7cd0 falls to 300 to 700.
   The first second is slow, and the scheduler's windows then seem to shrink and grow again slowly. [admission-recovery.md](admission-recovery.md) has the cause and the fix.
4. The p50 meets its target of 240 ms. The p99 misses 350 ms: the first second has 620 to 680 ms, and the median second 271 to 335 ms. The 202's p99 is 141 ms at most, so the tail is after the admission.
5. The CPU time outside the workers is 5.4 ms, against a target of 3.

Not run: MTU 1,500, pauses, the shipped query budget, and small checks.
