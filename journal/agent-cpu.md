# The agents' CPU per job

## Target and bound

The target is 1.5 CPU-ms per job over all agents. With five contributors, a job needs six signatures, 60 small encryptions, and about 28
socket reads and writes on the agents' side. Estimated with warm caches, that is about 0.7 ms.

## Measurements

`bulwark bench --groups 4 --rate 200`, 60 agents, scheduler time of all agent threads over 6 to 8 s after at least 12 s of warm-up. The
32-core machine had a load average of 100 to 550 from other work, so these are upper bounds.

| Directory read | Runtime threads | CPU-ms per job | Times scheduled per job |
|---|---|---|---|
| Every 250 ms under traffic (`8c51d6b`) | 2 | 3.08 | 23.5 |
| Every 250 ms under traffic | 1 | 2.92 | 15.5 |
| Every 2 s (`d2b6372`) | 2 | 3.06; 5.60 in a starved run that admitted 80 jobs/s | 20.8; 39.0 |
| Every 2 s | 1 | 2.54, 2.10 | 13.3, 10.2 |

Two further runs ended before their counters were read. The target is missed at this rate, and the full rate is unmeasured.

The profile is flat: scheduler 18%, other kernel 16%, Tokio 12%, allocator 10%, all cryptography 12%, HTTP 5%, serialization 4%, files 4%,
the budget store 2%. At 200 jobs/s an average agent wakes about 50 times per second, so it starts with cold caches and batches nothing. The
cost follows the wake-ups, not the work.

## Decisions

- **Directory reads.** At 2,000 jobs/s, 60 agents reading 4 directories every 250 ms would add 0.4 round trips per job. The ledger picks
  between two candidates anyway, so 2 s is fresh enough, and a refusal brings back 250 ms. It saved 2 to 5 wake-ups per job; the gain in CPU is within the noise.
- **Threads.** One thread saves a third of the wake-ups and 5 to 30% of the CPU, but limits a bank to one core, which the busiest bank would
  need near 10,000 jobs/s (an estimate). An agent used two threads at first; the second attempt below made it one.
- **Deadlines** come from the ledger time in the directory plus local monotonic time. A sample is a lower bound, so it cannot lengthen a
  deadline. An estimate that a slow sample does not contradict is kept; otherwise a pause of the agent would shorten the next deadlines by its length.

## A second attempt, for 1.3 CPU-ms

**Missed.** The agents take a tenth to a quarter less than before, and about twice the aim at 1,000 jobs/s.

Other work kept the 32-core machine between half and fully busy, and one build's figure varied by half between runs. So variants ran *at the
same time*, as separate clusters of 4 groups with one seed, which makes the noise common to them: roles that a variant did not touch then agreed
within about 2% in the unsaturated runs. Each row is one such run, in CPU-ms per job of all agent threads from second 10 on.
Rows cannot be compared with each other.

| Change | Jobs/s | Without | With | Kept |
|---|---|---|---|---|
| One thread instead of two | 300; 200 | 3.44; 3.78 | 2.86; 3.34 | Yes (`61ebafc`) |
| Budgets that outlast a power loss ([entry](agent-power-loss.md)) | 200 | 3.43 | 3.52 | Yes |
| Acknowledgements every 5 s, on 4 shards | 300 | 3.24 | 3.21 | Yes, for the ledger's sake |
| glibc's allocator; the same with huge pages | 300; 200 | 2.92; 3.34 | 3.02; 3.42 | No |
| A contribution polled in place before a task is spawned | 250 | 3.45 | 3.41 | No: within the noise |
| A busy agent sleeps 1 ms before it polls, to batch events | 250 | 3.45 | 3.47 | No |
| One code generation unit | 150 | 4.25 | 4.05 | A build setting |
| The same with fat LTO | 150; 200 | 4.25; 4.06 | 3.88; 3.66 | A build setting; workers gain 3 to 4%, the ledger 5 to 7% |
| Fat LTO, and the code in 2 MB pages through `madvise` | 200 | 3.66 | 3.50 | No: it depends on the kernel and the file system |

Whole builds, as the benchmark reports them (per signed result, so expiries raise the figure). `ed39c42` also has the cheaper
[sealing](protocol-sealing.md), and changes to other roles.

| Groups, jobs/s | `4893e76` (on time) | `ed39c42` (on time) |
|---|---|---|
| 80, 1,000 for 16 s, alternately | 3.41 (68%), 3.34 (74%), 6.19 (7%) | 2.75 (100%), 2.49 (69%), 5.01 (25%) |
| 4, 100 for 20 s, side by side | 6.19 (100%) | 5.56 (100%) |

### What bounds it

A contribution is five system calls: `epoll_wait`, `recvfrom`, `statx` of the book, the audit line's `write`, and `writev`. A job has about 14
messages, and each pair of banks has too little traffic to share a packet. The profile at 80 groups has no function above 6%: TCP and the
scheduler 28%, Tokio 12%, cryptography 10%, the allocator 7%, files 7%, HTTP 6%, serialization 4%. All of it runs with cold caches, which
is why smaller code gains more than any change to the logic. A saturated machine batches by itself: at 4 to 5 wake-ups per job instead of 10, an
offered job took 1.4 to 1.7 ms, though some of those jobs were refused cheaply.

- **Wrong guess: idle polling.** At 2 jobs/s, all 60 agents together took under 40 CPU-ms per second, with one shard or four. That is 0.02 ms per
  job at the peak rate.
- **Short runs measure handshakes.** 60 banks open up to 3,540 connections as they first need them, so a whole run reads 0.3 to 1.2 ms above its later
  seconds at 100 to 250 jobs/s. Connecting at start would only move that out of the measurement, and was not done.

### What one thread costs

One bank submits 3,000 jobs/s to 2 groups, and four in five are refused. The p99 of the refusals, in ms, in ten alternating runs:

| Threads | Sorted runs | The agent's cores, in the first four runs |
|---|---|---|
| 2 | 19, 19, 20, 20, 20, 21, 23, 25, 152, 564 | 0.34 to 0.64 |
| 1 | 20, 21, 21, 21, 21, 191, 256, 258, 353, 464 | 0.35 to 0.44 |

They are equal when nothing disturbs them. In the one slow run that was examined, the delay arose in the burst's first second, when every request still
collects its contributions and one thread has no reserve. Growing the descriptor table in advance did not help (20, 52 and 157 ms). The
busiest bank's peak is 420 jobs/s, so one thread became the default (61ebafc).

That was wrong. On an idle machine four groups finish 1,736 jobs/s, so the `burst` scenario sends 5,208 submissions/s to one agent. One run each:

| Threads | Refusal p99 (target 100 ms) | Agents' CPU-ms per job |
|---|---|---|
| 1 | 491 ms | 1.37 |
| 2 | 86 ms | 1.83 |
| **4** | 27 ms | 2.04 |

The default is now one thread per core, up to four. A local cluster with more workers than cores sets `BULWARK_AGENT_THREAD_COUNT=1`.
