# The whole cluster on one machine

Can the consortium's peak, 2,000 jobs/s on 400 workers, run on 32 cores? That needs at most 15 CPU-ms per job over all cluster processes.
At first it could not: it carried 1,000 jobs/s at 26 CPU-ms per job, and degraded badly at 2,000. After [a second pass](#second-pass-from-26-to-15-cpu-ms), the
faster of our machines does and the slower ones do not. No run had a violation.

Hardware: an otherwise idle virtual machine with 32 AMD EPYC vCPUs, 125 GiB and ext4, on a shared host. Release builds. The load generator runs
on it too (up to half a core) and is not counted. Each of the three series below had a fresh machine, so only rows of one series are paired.
"Steal" is the time that the vCPUs waited for the host during all the runs of one commit and seed, which last 30 to 90 s together.

## CPU per job, against `baseline` (7d218f2)

```sh
bulwark bench --groups GROUPS --rate RATE --duration 20 --seed SEED --report report.json
```

The two commits ran alternately. CPU is in ms per job with a signed result, so work wasted on expired jobs raises it.

### Final series: 84251f8

| Commit | Groups, rate | Seed | On time | Refused | Late | Expired | p50, p99 (ms) | CPU | Worker, agent, ledger | Leases per job | Steal (s) |
|---|---|---|---|---|---|---|---|---|---|---|---|
| baseline | 80, 2,000 | 1 | 34.8% | 15,768 | 3,476 | 6,450 | 2,715, 22,546 | 39.7 | 33.5, 3.7, 2.5 | 1.39 | 1 |
| baseline | 80, 2,000 | 2 | 42.1% | 15,482 | 1,609 | 6,093 | 2,405, 4,151 | 37.4 | 32.0, 3.3, 2.1 | 1.36 | 1 |
| baseline | 80, 2,000 | 3 | 32.1% | 22,989 | 1,759 | 2,519 | 2,073, 5,208 | 40.7 | 32.4, 5.2, 3.1 | 1.19 | 50 |
| 84251f8 | 80, 2,000 | 1 | 52.4% | 13,590 | 1,706 | 3,563 | 1,864, 5,038 | 28.5 | 23.6, 3.0, 1.9 | 1.18 | 5 |
| 84251f8 | 80, 2,000 | 2 | 40.5% | 15,766 | 1,729 | 5,980 | 2,366, 4,697 | 36.2 | 29.8, 4.0, 2.4 | 1.34 | 53 |
| 84251f8 | 80, 2,000 | 3 | 32.0% | 14,906 | 2,960 | 9,391 | 2,877, 5,895 | 41.3 | 33.6, 4.8, 2.9 | 1.57 | 16 |
| 84251f8 | 80, 1,000 | 1 | 100% | 0 | 0 | 0 | 168, 500 | 26.7 | 21.3, 2.6, 2.8 | 1 | 5 |
| 84251f8 | 80, 1,000 | 2 | 100% | 0 | 0 | 0 | 500, 1,423 | 26.4 | 21.7, 2.7, 2.0 | 1 | 53 |
| 84251f8 | 80, 1,000 | 3 | 100% | 0 | 0 | 0 | 196, 602 | 26.0 | 20.9, 2.5, 2.6 | 1 | 16 |
| baseline | 4, 100 | 1 | 100% | 0 | 0 | 0 | 20, 61 | 30.2 | 19.1, 3.5, 7.6 | 1 | 1 |
| baseline | 4, 100 | 2 | 100% | 0 | 0 | 0 | 21, 59 | 30.4 | 19.6, 3.5, 7.3 | 1 | 1 |
| baseline | 4, 100 | 3 | 100% | 0 | 0 | 0 | 22, 63 | 33.1 | 21.1, 3.9, 8.1 | 1 | 50 |
| 84251f8 | 4, 100 | 1 | 100% | 0 | 0 | 0 | 19, 57 | 27.2 | 16.0, 3.4, 7.7 | 1 | 5 |
| 84251f8 | 4, 100 | 2 | 100% | 0 | 0 | 0 | 19, 51 | 27.4 | 16.2, 3.6, 7.7 | 1 | 53 |
| 84251f8 | 4, 100 | 3 | 100% | 0 | 0 | 0 | 19, 60 | 28.7 | 16.7, 3.8, 8.2 | 1 | 16 |

On 4 groups the median CPU fell by 10% (the workers' by 17%), and the ranges do not overlap. At 2,000 jobs/s the ranges overlap: no gain is shown.

### First series: f23d7a3

| Commit | Groups, rate | Seed | On time | Refused | Late | Expired | p50, p99 (ms) | CPU | Worker, agent, ledger | Leases per job | Steal (s) |
|---|---|---|---|---|---|---|---|---|---|---|---|
| baseline | 80, 2,000 | 1 | 24.4% | 25,138 | 1,753 | 2,872 | 2,235, 20,815 | 51.9 | 41.4, 6.4, 4.2 | 1.28 | 66 |
| f23d7a3 | 80, 2,000 | 1 | 47.3% | 15,846 | 1,849 | 3,204 | 2,016, 6,307 | 29.7 | 24.4, 3.3, 1.9 | 1.17 | 29 |
| f23d7a3 | 80, 2,000 | 2 | 61.2% | 11,548 | 1,945 | 2,077 | 1,802, 4,803 | 24.3 | 20.4, 2.4, 1.5 | 1.09 | 1 |
| f23d7a3 | 80, 2,000 | 3 | 68.0% | 9,043 | 1,516 | 2,219 | 1,726, 4,647 | 23.0 | 19.6, 2.2, 1.3 | 1.09 | 1 |
| f23d7a3 | 80, 1,400 | 3 | 92.7% | 1,257 | 158 | 635 | 1,072, 3,278 | 23.6 | 19.9, 2.2, 1.5 | 1.03 | 1 |
| f23d7a3 | 80, 1,000 | 1 | 100% | 0 | 0 | 0 | 191, 638 | 26.2 | 21.3, 2.4, 2.5 | 1 | 29 |
| baseline | 80, 500 | 2 | 100% | 0 | 0 | 0 | 27, 79 | 40.2 | 28.1, 3.0, 9.1 | 1 | 1 |
| baseline | 80, 500 | 3 | 100% | 0 | 0 | 0 | 26, 76 | 39.3 | 27.6, 2.9, 8.9 | 1 | 0 |
| f23d7a3 | 80, 500 | 2 | 100% | 0 | 0 | 0 | 24, 58 | 35.0 | 23.3, 2.8, 8.9 | 1 | 1 |

### A saturated host admitted too much ([since fixed](host-saturation.md))

At 2,000 jobs/s, 20 to 49% of the jobs that 84251f8 admitted were late or expired, and many were leased again. Its goodput was
645 to 1,040 jobs/s, mostly below the 1,000 that it carries without overload. f23d7a3 did better (939 to 1,371). Between them lie the
renewals in monotonic time (f26c0fc), which were meant to cure the re-leasing and did not, and batches of 1,408 blocks (e99bcfb). Whether
either made it worse, or the machine and its steal did, is not isolated. Overloaded groups on a host with spare cores refuse cleanly (see `burst`).

### What bounds it

`perf record -a -F 99` for 5 s of the run at 1,000 jobs/s with seed 3, as shares of all samples:

| Where | Share |
|---|---|
| Idle | 17.8% |
| Rest of the kernel | 20.6% |
| `memmove` and `memset` | 9.5% |
| SIMD kernels (the five largest symbols) | 8.1% |
| AES-GCM of TLS | 6.5% |
| Curve25519 field arithmetic (the three largest symbols) | 4.0% |
| AES block encryption outside TLS | 3.5% |

No function dominates. The kernel, copies and TLS take 45% of the busy samples; a job sends 3.2 MB. The workers alone exceed the target: 16 ms
per job on 4 busy groups, and 21 ms on 80, of which 2 ms is their idle cost. The lowest total of any run was 20.0 ms, on 4 saturated groups.

## Start-up and overhead per worker (ecb149b)

`benchmarks/one_machine.py scale --groups N`, three runs each. The light load is 50 jobs/s in total at both sizes.

| | 400 workers | 1,000 workers | Target |
|---|---|---|---|
| Seconds until `ready` | 10.1, 5.9, 6.0 | 25.1, 16.1, 17.6 | 60: met |
| Idle CPU-ms/s per worker | 5.27, 4.98, 5.45 | 5.14, 5.13, 5.19 | No higher: met |
| CPU-ms/s per worker at light load | 7.55, 7.61, 7.78 | 5.79, 5.63, 6.01 | |
| Mean TCP connections per worker, idle or loaded | 21.3, 21.0, 21.0 | 21.7, 21.0, 21.0 | No higher: met in two runs of three |
| Most connections of one worker | 32, 21, 21 | 41, 21, 21 | |

The first run had the most steal (66 s) and the slowest start. Its extra connections were not investigated.

## Other paths, on 4 groups (ecb149b)

| `benchmarks/one_machine.py` | Figure | Run 1 | Run 2 |
|---|---|---|---|
| `reads` | From `bulwark up` in an empty directory to the first verdict | 1.38 s | 1.42 s |
| `reads` | Submission and long poll until the verdict, one at a time: p50, p99 | 12.8, 36.7 ms | 12.4, 32.6 ms |
| `reads` | Status read of a finished job: p50, p99 | 0.49, 2.15 ms | 0.51, 1.00 ms |
| `reads` | Account read: p50, p99 | 3.0, 4.1 ms | 3.1, 4.2 ms |
| `contributors` | 400 jobs with 60 contributors at 50 jobs/s, all on time: p50, p99 | 23, 142 ms | 24, 142 ms |
| `contributors` | CPU-ms per job (108,735 triples) | 70.1 | 72.8 |
| `backlog` | Delivery of 3,856 callbacks after a 20 s outage of every webhook: p50, last | not run | 0.05, 0.80 s |

| Command (one run each, `--seed 1`) | Result, with no violation |
|---|---|
| `benchmarks/scenarios.py burst`, capacity steps | 500 jobs/s: p99 73 ms. 1,000: p99 115 ms, 21.1 CPU-ms. 2,000: goodput 1,105, the rest refused, 20.1 CPU-ms. |
| The burst, at three times a capacity of 1,000 | All admitted jobs and all other banks' jobs on time (target 99%), goodput 107% of capacity (90%), refusals p99 22 ms (100), largest process 245 MB (1,000) |
| `benchmarks/scenarios.py deadline_race` | 293 successes/s within 50 ms of the cut-off (target 200), 1,290 expiries |
| `python -m tests.promises` | Passed: 2,114 jobs, 110 fault events |

The script then took the capacity from the overloaded step's last 8 s. Against that step's whole goodput of 1,105, the burst reached 97%.

## Did the last two commits make overload worse?

f23d7a3 had looked better than 84251f8, but on another machine. Alternating on one machine, at 80 groups and 2,000 jobs/s for 15 s:

| Commit | Goodput, jobs/s | Leases per job | CPU-ms per job |
|---|---|---|---|
| f23d7a3 | 682, 1,074, 1,079 | 1.51, 1.18, 1.20 | 39.2, 28.4, 28.1 |
| 56e1cf6 | 938, 938, 804 | 1.27, 1.31, 1.38 | 32.0, 31.9, 37.5 |

The later commit's median is 13% lower, and inside the earlier one's range, so this does not settle it. It does show that renewing on the monotonic
clock (f26c0fc) did not cure the repeated leases. Bytes per job rise faster than leases (4.0 to 5.1 MB, from 3.2), so stock is being discarded too.

## Second pass: from 26 to 15 CPU-ms

The overload is the subject of [its own entry](host-saturation.md). This is the CPU time. A call-graph profile of the workers at 80 groups
and 1,500 jobs/s (4893e76 with frame pointers) gave: generation 29%, writing to TLS 18%, reading 15%, signatures 12%, evaluation 7%, encoding 4%,
page faults 4%, the event loop 4%.

One machine's speed varies by 30% from minute to minute, so small changes were compared as separate clusters running at the same time.

| Change | Gain by itself | Kept |
|---|---|---|
| [Cheaper FROST](signing-cpu.md) and [MACs on inputs](protocol-input-macs.md) | 1.1 to 1.4 ms in a microbenchmark | Yes |
| A generation payload is no longer copied behind its header (174fa5d) | The 4.3% of the workers' profile is gone | Yes |
| The allocator keeps freed memory for 30 s, not 1 s (b33d279) | Workers 16.9 to 15.5 ms in one comparison; the other was spoiled by repeated leases | Yes |
| Heartbeats leave early with other messages (0ae109b) | Not isolated; at most 8 of a job's 65 worker messages | Yes |
| [One thread per agent](agent-cpu.md) on a shared host | 12 to 17% of the agents | Yes |
| [The ledger's threads and batching](ledger-throughput.md) | 40% of the ledger at moderate load | Yes |
| Fat LTO with one code generation unit | 15.18 to 14.63 ms, and the median from 372 to 167 ms (one 60 s run each); linking takes 5 minutes | Yes |
| Batches of 352 or 704 blocks, to fit the cache | Workers 17.7 and 15.6 ms, against 13.8 at 1,408 | No |
| Batches of 2,816 (3 in flight) or 4,048 (2 in flight) | Workers 16.7 and 20.1 ms, against 16.9 | No |
| The same three active members for all of a king's leases, so that their messages share writes | Workers 12.76 and 13.08 ms, against 12.92 and 12.98 | No |
| One core for each group | None in CPU time, but it removes 10% of idle time | Yes |

I had blamed memory bandwidth. Smaller batches and a shared core should both have helped then, and neither did. Generation alone, with warm
caches, takes 4.0 ms per job on a busy machine and 2.0 to 2.7 on an idle one, which is most of its 5 ms in the cluster. The likelier cause is that
the virtual cores are hyperthreads. That would also explain why equal machines differ so much: their neighbours on the host differ.

### The first five seconds

A cold cluster that gets 2,000 jobs/s at once refuses about 1,000 of them in the first five seconds, and then none. In those seconds page faults
take 11 to 34% of the machine, as 400 workers grow their buffers, and TLS handshakes between agents 4 to 7%. Touching that memory at start-up was
not built: the allocator would return it after two idle minutes, so it would help a benchmark and no operator.

### Result

`bulwark bench --groups 80 --rate 2000`. The target of 15 CPU-ms was met in one run of five with fat LTO on the faster machine, and never on the slower ones.

| Machine | Commit | Seconds | On time | Admitted but late or expired | CPU-ms per job |
|---|---|---|---|---|---|
| Faster | 19880b7 | 60 | 99.06% | 25 | 15.18 |
| Faster | 19880b7 with fat LTO | 60 | 99.15% | 5 | 14.63 |
| Faster, 20 minutes later | bff575b | 60 | 96.9, 96.9, 97.7% | 60, 56, 33 | 15.87, 15.79, 15.71 |
| Slower, alternately | `baseline` | 30 | 33, 40, 47% | 11,415, 8,352, 6,855 | 42.1, 36.6, 31.7 |
| Slower, alternately | bff575b | 30 | 74, 80, 80% | 1, 0, 4 | 21.3, 19.6, 19.6 |
| Faster, 20 minutes later again | 124a8a9 | 60 | 98.4% | 11 | 15.24 |
| Contended (steal 149 to 862 s per run), alternately | `baseline` | 30 | 2, 7, 25% | 16,341, 22,149, 15,297 | 93.0, 54.0, 45.1 |
| Contended (steal 75 to 190 s per run), alternately | 729a4ff | 30 | 62, 68, 69% | 209, 0, 0 | 22.3, 22.1, 21.6 |

The workers' code is the same in the second and third rows, so their 11% is the machine's drift. That is more than the 4% credited to fat LTO above; the side-by-side
runs in [agent-cpu.md](agent-cpu.md) are the better evidence for it. A saturated machine also hides gains: with slack, the ledger writes more, smaller entries.

What remains in the workers, with one core per group: generation 31%, writing to TLS 20%, reading 17%, evaluation about 9%, signing 5%, the event loop 4%.
Not built: multiplying by the small public weights with half the limbs (estimated 1 to 2%), and rustls's unbuffered interface (two copies, about 2%).
