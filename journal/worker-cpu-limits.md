# What is left of the workers' CPU time

**Question.** Workers take about 70% of all CPU time. What can still be cut without another protocol?

**Method.** `perf record` of the workers of `bulwark bench --groups 3 --banks 20 --consortium-wide --rate 1000`, on five hardware threads of a busy Intel Xeon with AVX-512, once. A check took them 8.3 CPU-ms.

| Work | Share | What bounds it |
|---|---|---|
| The fused gates, with their AES streams | 21% | A seat draws about 1,180 words for a block. A random sharing needs all ten sets of three seats, and a ring's masks need four keys. |
| The kernel | 16% | Copying, and clearing new pages, for 2.8 MB |
| AES-GCM | 10% | The same bytes |
| Square roots at the king | 8% | 62 for a block, each of 59 squarings |
| Prefetching | 7% | Memory: 16 batches of 2 MB fit no cache |
| Curve arithmetic | 7% | [Near its floor](signing-cpu.md#the-floor-and-what-was-left) |
| Copying and clearing in the process | 6% | |
| The rest | 25% | No symbol has over 2.3% |

Page faults, system calls and wake-ups are each below 1% in a saturated group.

## What was tried

`group_rate --row-count 48 --open-count 192 --bank-count 20`, with both builds at once on the same cores, three times. Neither is kept.

| CPU-ms for a check | Without | With |
|---|---|---|
| Prefetching into the second-level cache | 6.86, 7.06, 7.21 | 6.98, 7.10, 7.15 |
| One prefetched line in each row of a fused gate, instead of whole columns before it | 7.75, 7.64, 7.59 | 7.50, 7.52, 7.19 |

The second gains 3%, only with AVX-512, and needs a second scheme of prefetching beside that of the portable gates.

**So no large gain in CPU time was found.** The capacity on separate machines came from keeping the cores busy: [a full pipeline](deferred-replacement.md#a-full-pipeline-once-the-stock-is-low) and
[no needless plans](measured-plan-timeout.md).

On shared cores those changes gain nothing measurable. The benchmark above, alternately for 12 s beside other load, finished 415, 414 and 510 checks/s before them, and 358, 482 and 444 after.
The workers took 7.8, 7.7 and 6.7 CPU-ms before, and 7.4, 7.1 and 7.2 after.

## Hops

A lease takes nine hops, and its first six rounds are two sign tests in a row. Opening the verdict together with the last sign test would need a mask that is not additive, and so another receipt. On separate machines
at a 20 ms round trip, leases of four rows take 112 ms against a limit of 90. Sending a large lease's rows in several messages would overlap its computation with the hops. That was not built.
