# The baseline

The tag `baseline` is commit 7d218f2, the first version in which a check ran end to end. Later versions are measured against it.
It already had the Legendre comparison, circuit-dependent triples and cached sealing keys, which were chosen before the parts met.

It has known faults that later commits fix: a verdict mask is reused after pruning, overlapping key repairs cause a message storm, a
replica can deadlock in an election, and a replica that loses its job index answers 404. Use it for measurement only.

| Run | On time | p50 / p99, ms | CPU-ms per job | Other |
|---|---|---|---|---|
| `bulwark bench --groups 4 --rate 100 --duration 60`, one 8-core VM | 6,034 of 6,034 | 19 / 53 | 34.3 (agents 4.4, ledger 11.5, workers 18.3) | 54,283 triples and 3.09 MB per job |
| 12 groups at 300 jobs/s for 20 s, the same VM | 100% | 16 / 60 | 15.2 (2.1, 2.7, 10.4) | |
| 4 groups on 20 one-core VMs, 100 jobs/s | 100% | 53 / 121 | 40.6 | |
| The same at 320 jobs/s | 98.98% | 247 / 494 | 23.9 | |
| The same at 500 jobs/s | 60.1% | 391 / 1,472 | 25.3 | Goodput 298 jobs/s |

No run had a violation. `one-machine.md` compares the baseline with the current version, alternately.
