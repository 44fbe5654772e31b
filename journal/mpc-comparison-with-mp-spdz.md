# The same loan check in MP-SPDZ

## Question

Is a protocol of our own worth its code, against a general framework at its best setting?

## Setup

MP-SPDZ 3a0a7b1d (after 0.4.2), built with clang at `-O3 -march=native`: five parties, threshold 2, TLS on loopback,
preprocessing included. The program has the default policy's 289 scenarios as one vector, the two limits, two range tests for
each of six amounts, the threshold, a masked validity test and the masked verdict. Every job's verdict was checked. CPU is user
plus system time of all five processes, start-up included.

## Finding its best setting

One run each, on a lightly loaded machine.

| Program | Field and comparison | Jobs | CPU-ms per job | MB per job |
|---|---|---|---|---|
| `shamir-party.x` | 128 bits, random bits | 100 | 550 | 18.0 |
| | the same, bits from squares | 100 | 1,441 | 14.8 |
| | daBits | 100 | 556 | 13.3 |
| | edaBits | 100 | 377 | 2.8 |
| | edaBits, 20 jobs in parallel, batch size 1,000 | 100 | 679 | 2.5 |
| | edaBits, 20 jobs in parallel, batch size 10,000 | 400 | 254 | 2.5 |
| | **edaBits, 20 jobs in parallel, batch size 30,000** | 400 | **251** | 2.7 |
| | edaBits, 20 jobs in parallel, batch size 100,000 | 400 | 315 | 3.7 |
| | p = 2^61 - 1, random bits | 50 | 516 | 15.0 |
| | p = 2^61 - 1, edaBits | 50 | 525 | 3.7 |
| `atlas-party.x` | 128 bits, edaBits | 100 | 589 | 2.3 |
| | 128 bits, random bits | 100 | 1,627 | 12.7 |

Short runs overstate its cost, through start-up and unused preprocessing, so the comparison uses 400 jobs.

## Side by side

Alternating runs of that setting and of `bulwark bench --groups 1 --rate 100 --duration 15` at 2f304bb, on one Zen 5 machine.

| Run | MP-SPDZ, CPU-ms per job | Bulwark's five workers, CPU-ms per job | Ratio |
|---|---|---|---|
| 1 | 217.6 | 12.9 | 17 |
| 2 | 214.6 | 12.1 | 18 |
| 3 | 216.2 | 14.3 | 15 |

The machine was overloaded by other work (load average 110 to 150 on 32 cores), so only CPU time is comparable. In runs 1 and
2, Bulwark finished only 82% and 84% of the offered jobs; none was late, expired, failed or wrong.

The setup favours MP-SPDZ. Bulwark's workers also unseal inputs, check their consistency, talk to the ledger and sign, and
its jobs had 2 to 8 contributors (54,300 triples) against one. MP-SPDZ's comparisons at this setting assume inputs of bounded
length and mask them statistically, so its range tests would not stop an arbitrary field element.

MP-SPDZ sends fewer bytes: 2.7 MB per job, against 2.8 MB for our protocol with one contributor, because edaBits run the
comparison as a binary circuit. A binary comparison with vectorized preprocessing is the most promising way to send less. We
did not build it, since the workload is defined as 50,000 triples in the prime field.

## On an idle machine

MP-SPDZ e2974ea0 with the same setting and a rewritten program, 400 jobs, alternately with `bulwark bench --groups 1 --rate 100 --duration 8` at 53fb58b. The load
average was 0 before the first run. Every verdict of both was checked, and all of Bulwark's jobs were on time. The other settings were not tried again.

| Run | MP-SPDZ, CPU-ms per job | Bulwark's five workers | Ratio |
|---|---|---|---|
| 1 | 152.6 | 10.3 | 14.8 |
| 2 | 144.3 | 9.4 | 15.3 |
| 3 | 141.4 | 10.1 | 14.0 |

With its ledger and 60 agents, which MP-SPDZ has no counterpart of, Bulwark took 28 to 31 ms at that low rate. MP-SPDZ sent 2.64 MB per job, and Bulwark 2.83.

## With batches

MP-SPDZ e2974ea0 with the same setting, built with clang, and the program written once more. The same commands ran alternately on four cores of a Zen 5 with a load average of 75 to 260, in two series.
Every verdict of both was checked. All of Bulwark's jobs were on time, except in the second run of c08a0c6a, where 67% were.

| CPU-ms per job | Run 1 | 2 | 3 | MB per job |
|---|---|---|---|---|
| MP-SPDZ | 147.7 | 156.7 | 147.8 | 2.91 |
| Bulwark's five workers at 14a5e2de | 9.9 | 9.6 | 9.5 | 2.81 |
| MP-SPDZ | 186.2 | 160.8 | 171.9 | 2.91 |
| Bulwark's five workers at c08a0c6a | 8.6 | 11.6 | 9.1 | 2.81 |

The ratio is 14 to 22. This program compares at 60 bits throughout, except for the threshold, which may be why it sends more than the last one. With its ledger and agents, Bulwark took 27 to 31 ms, and 48 in that run.
