# The workers against 1ae7cd0, on one machine

**Question.** Have the workers reached 0.7 times the CPU time of 1ae7cd0 at 400 checks/s, and 1.4 times its rate in one saturated group? Where does the rest go?

**Method.** One VM with 32 cores, AVX2 and VAES, and no AVX-512. Both builds have the profile `simulation`, and ran alternately. The new one is 634ee5ff with
[king balancing](king-balancing.md) compiled in and switched off. The hypervisor withheld 88 CPU-seconds from its first run, and 2 to 9 from each other run. No run had a violation.

    bulwark bench --groups 16 --consortium-wide --duration 8 --rate 400     # and 5000
    taskset -c 26-30 group_rate --job-count 4000

| Checks of all 60 banks | 1ae7cd0 | 634ee5ff | Ratio of the medians |
|---|---|---|---|
| 400/s: the workers' CPU-ms | 19.5, 20.1, 18.7 | 13.7, 12.7, 11.9 | **0.65**; the aim was 0.5 |
| The agents' CPU-ms | 22.8, 23.8, 21.9 | 16.7, 15.3, 14.2 | |
| p99, ms | 121, 140, 97 | 74, 70, 65 | |
| One saturated group: checks/s | 413, 370, 429 | 450, 628, 605 | **1.46**; the aim was 1.8 |
| Its CPU-ms | 11.3, 12.3, 11.0 | 9.0, 6.8, 7.0 | |
| 5,000/s offered: goodput | 710, 645, 752 | 1,298, 1,779, 1,775 | 2.5 |
| The workers' CPU-ms | 17.9, 17.4, 17.0 | 12.4, 10.6, 10.5 | 0.61 |
| Messages for a check, in all roles | 234, 252, 232 | 33, 29, 29 | |

Both targets are met by the medians, and missed in the first run (0.71 and 1.09). The goodput of so short a run includes the initial stock.
1ae7cd0 has no `group_rate`, so a prototype of it stood in. That one requires a signed success but does not check the verdict, and its driver does not share the five cores.

## What `ring` gains by itself

The same build with aws-lc-rs for every record, at 5,000/s:

| | `ring` | aws-lc-rs |
|---|---|---|
| The workers' CPU-ms | 12.42, 10.63, 10.52 | 13.01, 11.37, 11.26 |
| Checks/s | 1,298, 1,779, 1,775 | 1,267, 1,630, 1,696 |

It saves 0.6 to 0.7 CPU-ms, and so it stays.

## Profile at capacity

`perf record` of the 80 workers for 2.5 s, once, in the disturbed first run and with king balancing on. The CPU-ms are its shares of 10.5.

| Work | Share | CPU-ms | Floor |
|---|---|---|---|
| Field arithmetic, packing and prefetching | 35% | 3.6 | 0.85 |
| Kernel, of which a third copies | 21% | 2.2 | 0.78 |
| Copying and clearing in the process | 10% | 1.1 | 0.2 |
| AES-GCM | 10% | 1.0 | 0.9 |
| AES-CTR | 8% | 0.85 | 0.57 |
| Signing, by its largest symbols | 3% | 0.35 | 0.38 |
| The rest, with unsealing | 13% | 1.4 | 0.6 |

The same check takes 7 CPU-ms when only five cores run, so a third of the cost comes from the other 27, presumably through shared caches, memory and hardware threads.
The largest gap is in the portable loops, which have 24%. Fused AVX2 kernels, like [those for AVX-512](generation-tiles.md), were not built.

Also not built: six rounds, a loop that owns its sockets, and fewer bytes, for which we found nothing beyond [mpc-bytes.md](mpc-bytes.md). Writes, packets and wake-ups were not counted again.
