# The wide-area series

## Method

Each condition had its own 28 VMs: 4 groups of one-core workers, five two-core replicas, and 60 agents with the load on three two-core machines. MTU 1,500, CUBIC only, unprivileged
processes, shipped defaults, 100 jobs/s for 40 s on a new cluster. a3fc69a and 3077482 ran alternately, three times each, with the same seeds for the books. a3fc69a had link-time optimization
and `default` version 1; 3077482 had neither. Every verdict was checked, and no run had a violation.

One worker paused for 4 s in each run. That is 7.5% of the workers per minute instead of 2%, and it affects about 1% of the jobs, so it is visible in p99. The faults were due at second 6, but their
schedule slipped to seconds 6 to 17, so the slow period of the later runs is shorter. "After" counts from 3 to 4 s after the onset, which we read from the latency by second.

The network is a tunnel that runs on each machine's own cores, and the host took 1 to 24% of the workers' cores in the one run that we sampled. So these workers have much less than a core.

| Condition | Build | On time, % | p50, ms | p99, ms | p99 after | Slowest | Leases per job | Stock in the last 10 s, million triples | CPU-ms per job |
|---|---|---|---|---|---|---|---|---|---|
| 20 ms | a3fc69a | 100; 100; 100 | 333; 335; 321 | 509; 523; 508 |  | 714; 781; 678 | 1.000; 1.000; 1.000 | 12; 11; 11 | 32; 31; 31 |
| 20 ms | 3077482 | 100; 100; 100 | 284; 274; 288 | 490; 433; 460 |  | 646; 830; 642 | 1.000; 1.000; 1.000 | 32; 30; 32 | 44; 43; 44 |
| 0.1% loss | a3fc69a | 33.25; 34.14; 33.51 | 933; 725; 545 | 2,928; 2,671; 2,597 |  | 2,947; 2,940; 2,933 | 1.011; 1.001; 1.001 | 0; 0; 0 | 55; 56; 55 |
| 0.1% loss | 3077482 | 100; 100; 100 | 414; 365; 391 | 695; 645; 639 |  | 1,071; 881; 1,029 | 1.000; 1.000; 1.000 | 33; 33; 35 | 50; 48; 49 |
| 1% loss | a3fc69a | 0.41; 0.55; 0.5 | 2,933; 2,936; 2,934 | 3,037; 3,014; 3,006 |  | 3,052; 3,198; 3,270 | 15.625; 12.682; 15.400 | 0; 0; 0 | 3205; 2424; 2476 |
| 1% loss | 3077482 | 92.63; 87.33; 82.34 | 796; 746; 838 | 1,601; 1,731; 2,082 |  | 2,933; 2,943; 2,945 | 1.001; 1.002; 1.001 | 2; 2; 2 | 51; 51; 55 |
| 70 ms | a3fc69a | 86.04; 95.36; 85.16 | 1,090; 1,012; 1,078 | 1,459; 1,452; 1,466 |  | 1,631; 2,384; 1,672 | 1.000; 1.000; 1.000 | 10; 9; 9 | 35; 33; 35 |
| 70 ms | 3077482 | 100; 99.95; 100 | 852; 874; 828 | 1,173; 1,223; 1,041 |  | 1,484; 2,224; 1,311 | 1.000; 1.000; 1.000 | 33; 34; 34 | 45; 43; 46 |
| Members capped | a3fc69a | 15.74; 31.29; 36.39 | 2,547; 386; 365 | 2,943; 2,942; 2,945 | 2,947; 2,948; 2,950 | 2,949; 2,949; 2,952 | 1.856; 1.354; 1.279 | 0; 0; 0 | 121; 69; 59 |
| Members capped | 3077482 | 100; 100; 100 | 341; 319; 331 | 627; 1,050; 1,048 | 564; 601; 602 | 1,777; 1,404; 1,663 | 1.000; 1.000; 1.000 | 33; 30; 30 | 42; 42; 43 |
| Members delayed | a3fc69a | 46.95; 61.65; 60.96 | 943; 471; 445 | 1,305; 1,509; 1,242 | 1,198; 1,314; 1,138 | 1,550; 2,334; 1,535 | 1.000; 1.000; 1.000 | 11; 11; 11 | 46; 38; 38 |
| Members delayed | 3077482 | 100; 100; 100 | 379; 354; 378 | 784; 883; 797 | 708; 627; 744 | 1,200; 1,578; 1,230 | 1.000; 1.000; 1.000 | 26; 28; 28 | 42; 42; 43 |
| Members losing 5% | a3fc69a | 22.28; 39.76; 43.64 | 398; 396; 382 | 2,940; 2,934; 2,940 | 2,940; 2,938; 2,949 | 2,951; 2,949; 2,958 | 1.141; 1.127; 1.080 | 0; 0; 0 | 67; 51; 45 |
| Members losing 5% | 3077482 | 100; 100; 100 | 373; 323; 353 | 842; 739; 902 | 847; 613; 754 | 1,558; 1,215; 1,399 | 1.002; 1.000; 1.000 | 23; 30; 22 | 43; 42; 43 |
| Members at a tenth of a core | a3fc69a | 100; 99.6; 100 | 463; 492; 360 | 857; 950; 580 | 902; 1,012; 566 | 1,462; 1,580; 791 | 1.000; 1.000; 1.000 | 8; 7; 11 | 30; 30; 29 |
| Members at a tenth of a core | 3077482 | 100; 100; 100 | 340; 337; 337 | 690; 579; 588 | 706; 601; 607 | 1,261; 1,083; 775 | 1.000; 1.000; 1.000 | 22; 28; 23 | 41; 41; 42 |
| Leader capped | a3fc69a | 100\*; 100\*; 100\* | 325; 318; 309 | 486; 467; 494 | 490; 470; 480 | 598; 554; 605 | 1.000; 1.000; 1.000 | 12; 12; 12 | 31; 31; 30 |
| Leader capped | 3077482 | 100; 100; 100 | 299; 303; 321 | 561; 575; 613 | 571; 613; 648 | 682; 811; 784 | 1.000; 1.000; 1.000 | 31; 29; 30 | 41; 40; 40 |
| Leader delayed | a3fc69a | 71.51; 100\*; 100\* | 885; 343; 325 | 1,359; 544; 548 | 1,392; 555; 528 | 1,473; 909; 668 | 1.000; 1.000; 1.000 | 11; 12; 12 | 31; 31; 31 |
| Leader delayed | 3077482 | 100; 100; 100 | 296; 296; 289 | 855; 857; 860 | 476; 516; 561 | 991; 1,037; 1,061 | 1.000; 1.000; 1.000 | 32; 29; 31 | 43; 44; 45 |
| Leader losing 5% | a3fc69a | 100\*; 100\*; 99.9 | 351; 342; 355 | 579; 556; 1,386 | 602; 568; 575 | 750; 885; 1,762 | 1.000; 1.000; 1.000 | 11; 11; 11 | 33; 32; 30 |
| Leader losing 5% | 3077482 | 100; 100; 100 | 292; 302; 291 | 543; 569; 546 | 510; 486; 545 | 749; 772; 644 | 1.000; 1.000; 1.000 | 32; 30; 31 | 44; 43; 42 |
| Leader at a tenth of a core | a3fc69a | 99.98; 100\*; 100 | 438; 329; 396 | 753; 496; 623 | 811; 496; 648 | 1,015; 1,032; 758 | 1.000; 1.000; 1.000 | 10; 12; 11 | 27; 31; 26 |
| Leader at a tenth of a core | 3077482 | 100; 100; 100 | 286; 285; 289 | 777; 639; 723 | 485; 547; 493 | 987; 849; 857 | 1.000; 1.000; 1.000 | 31; 29; 31 | 42; 41; 41 |
| Site cut off | a3fc69a | 99.3; 99.63; 99.83 | 416; 377; 373 | 1,008; 1,015; 924 |  | 1,333; 1,815; 1,416 | 1.000; 1.000; 1.000 | 2; 10; 9 | 30; 31; 30 |
| Site cut off | 3077482 | 100; 100; 100 | 345; 342; 315 | 637; 726; 760 |  | 1,138; 879; 1,005 | 1.000; 1.000; 1.000 | 32; 28; 14 | 42; 42; 42 |
| 2 ms | a3fc69a | 100; 100; 100 | 89; 80; 80 | 284; 245; 292 |  | 552; 432; 439 | 1.000; 1.000; 1.000 | 12; 13; 12 | 30; 30; 30 |
| 2 ms | 3077482 | 100; 100; 100 | 80; 79; 82 | 284; 299; 291 |  | 419; 483; 411 | 1.000; 1.000; 1.000 | 12; 12; 12 | 37; 35; 36 |
| 1% loss at 75 jobs/s | 3077482 | 100; 99.87; 100 | 623; 617; 586 | 1,170; 1,230; 1,142 |  | 1,761; 1,561; 1,813 | 1.000; 1.000; 1.000 | 29; 29; 25 | 63; 61; 61 |

\* Another replica led, so the fault hit a follower: these runs are no control. 3077482 had the faulty replica as its leader in every run.

## Against the targets

The targets were 99.9% on time, a stable stock and at most 1.02 leases per job in every row.

| Row | On time | Latency target, ms | Measured | |
|---|---|---|---|---|
| 20 ms | Met | p50 260, p99 350 | 274 to 288, 433 to 490 | Missed. Other VMs gave 256 to 261 and 356 to 358 without pauses (20a43ea), and later 282 and 385 (7748bc7). |
| 0.1% loss | Met | 450 | 639 to 695 | Missed |
| 1% loss | **Missed**: the stock runs out after 25 s | 800 | 1,601 to 2,082 | Missed. It holds at about 75 jobs/s. |
| 70 ms | Met | 1,100 | 1,041 to 1,223 | Met in one run of three |
| Slow members | Met | 500 | 564 to 847 | Missed |
| Slow leader | Met | 500 | 476 to 648 | Met in four runs of twelve |
| Site cut off | Met; in the third run the stock was still falling | Slowest 800 | 879 to 1,138 | Missed. The 1,138 was at the pause, not at the cut. `job-hops.md` has a timeline. |

## What bounds the latency

One job at the median and one at p99 from each third run, in ms. "Ledger" is everything from the collected contributions to the lease's arrival, and from the signature to the callback: ten hops.

| Condition | Job | Contributions | Ledger | The lease's eight steps | Total |
|---|---|---|---|---|---|
| 20 ms | Floor | 20 | 100 | 20, then 10 each | 210 |
| | Median | 25 | 125 | 25, 12, 20, 13, 20, 16, 13, 16 | 286 |
| | p99 | 28 | 111 | 44, 58, 83, 47, 7, 38, 23, 27 | 468 |
| 0.1% loss | Median | 24 | 124 | 55, 33, 8, 39, 4, 35, 7, 60 | 389 |
| | p99 | 22 | 164 | 42, 126, 78, 9, 31, 77, 33, 47 | 630 |
| 1% loss | Median | 22 | 195 | 201, 148, 85, 12, 67, 34, 40, 39 | 844 |
| | p99 | 1 | 317 | 204, 1, 833, 106, 1, 335, 173, 144 | 2,116 |
| 70 ms | Median | 76 | 406 | 80, 40, 35, 37, 36, 41, 51, 22 | 824 |
| | p99 | 72 | 380 | 181, 89, 29, 63, 51, 62, 75, 18 | 1,019 |
| Members capped | p99 | 1 | 105 | 24, 34, 18, 78, 231, 183, 135, 290 | 1,099 |
| Members delayed | p99 | 21 | 183 | 127, 173, 12, 116, 26, 0, 93, 76 | 826 |
| Members losing 5% | p99 | 24 | 161 | 365, 213, 76, 19, 9, 43, 3, 38 | 952 |
| Members at a tenth of a core | p99 | 30 | 146 | 108, 55, 37, 60, 46, 33, 11, 67 | 592 |

The ledger is near its floor. The excess is in the workers' steps, also in the last four, whose messages are a single segment: at 20 ms each has a p10 of 10, a mean of 18 and a p99 of 60 ms. So it is
waiting for the core and the tunnel behind generation traffic, not for round trips or windows. With a slow member, a guest shares its core between two groups. The slow members' p99 jobs may include the onset. We have no timeline of a slow leader.

## What it costs

CPU per job rose from 30 to 36 ms at 2 ms, and from 31 to 44 ms at 20 ms. Link-time optimization explains 4%. Striping, probes, pacing, plans and range proofs were not separated in this series.
On these machines that CPU time is also latency, and at 1% loss it is the capacity.

A leader capped at 60 Mbit/s now matters: range proofs doubled a job's size, so the leader sends about 43 Mbit/s, and it is replaced only after 14 to 19 s.

## Faults found on the way

- **Polls that timed out repeated leases.** With several polls waiting, one often outlasts its 300 ms under load, and it then sent every lease since its own token. Before 3077482 a run at 1% loss had 1.245 leases per job and the leader sent
  3.7 Mbit/s per group; now 1.001 to 1.002, and about 1.6.
- **A member with a backlog stalled every new epoch** (c001b66). Higher seats wait for its keys, so no king waited for it alone, and it was never found slow. A fault test failed about one time in five on a loaded host. Before an
  epoch's first batch, 300 ms of silence now counts against the lowest awaited seat.

## Next

Fewer CPU cycles per byte and per connection would help every missed row. QUIC with BBR took a quarter less machine CPU at 1% loss (`transport-loss.md`), so it may be the better choice on lossy links only. A run with two-core
workers would show how much of the gap is the emulated network.
