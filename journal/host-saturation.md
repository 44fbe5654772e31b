# Overload of a shared host

## The problem

With 400 workers on 32 cores at 2,000 jobs/s, 20 to 49% of the *admitted* jobs were late or expired ([figures](one-machine.md)). That breaks
P8, which says that overload is refused at submission. Logs and profiles showed three causes, each of which feeds the others.

1. **Admission saw no queue.** It predicts a wait from a group's slots, stock and queue. On a saturated host all groups slow down together and
   keep free slots and stock: the queue is the kernel's run queue. 80 groups of 32 slots take 2,560 jobs, or 2 s of work, before any waits at the ledger.
2. **Starved workers suspected each other.** One 20 s run logged 721 suspicions, 76 new coordinators and 402 ended epochs. Each discards batches
   in progress and starts new ones, so bytes per job rose from 3.2 to as much as 5.2 MB.
3. **The processes that refuse were starved too.** The kernel gives each of 300 runnable processes a tenth of a core. The busiest agent and each
   leader need more than that, so submissions waited for seconds before admission saw them, and contributions timed out as 424s.

## Admission

| Option | Result |
|---|---|
| A fixed limit on the mean service time | Not built: a 50 ms round trip gives 600 ms without any load |
| The mean service time against each group's own minimum | Not built: it lags by one service time, in which the host takes another second of work |
| **Running leases over the rate of results (Little's law), less the groups' minimum and a tolerance** | Reacts to each admission at once |

A burst from idle, or one paused group, also raises that quotient. So it counts only while most results are more than 100 ms slower than their
group's recent minimum. The prediction enters the existing rules as a wait, which keeps the fair shares.

With this change alone (and cheaper cryptography), one run on a machine with other work had 100 of 23,185 admitted jobs late or expired.

## Suspicion

A worker already knows when it woke late. It now treats that as it treats a false suspicion: it adds 100 ms, up to 300, to its timeouts for peers,
batches and the ledger, for 10 s. Suspicions fell from 721 in 20 s to between 0 and 65 in 30 s, though on another machine. The price is a slower
takeover by a worker that was itself paused in the last 10 s.

## Priority and tolerance

An idle 32-core VM, `bulwark bench --groups 80 --rate 2000 --duration 30 --seed 1`, 60,131 jobs, one run each, without affinity. The machine
became faster during the series (the wait for its host fell from 51 to 4 s per run), so the on-time column is not a ranking.

| Workers' niceness | Tolerance | On time | 424s | Admitted but late or expired | p99 |
|---|---|---|---|---|---|
| 0 | 200 ms | 53% | 6,918 | 2,059 | 4,371 ms |
| 5 | 200 ms | 62% | 0 | 4 | 1,948 ms |
| 5 | 500 ms | 65% | 4,428 | 847 | 3,117 ms |
| 0 | 500 ms | 72% | 194 | 509 | 3,037 ms |
| 10 | 350 ms | 59% | 0 | 120 | 2,312 ms |
| 5, with 2 batches in flight instead of 5 | 350 ms | 76%, but the stock ran out | 21 | 139 | 2,607 ms |

The default is niceness 5 and 250 ms. An earlier attempt with niceness 10 alone had shown no gain: without the admission rule it only moves the
starvation to the workers. Niceness 19 beside a compiler finished 25% of the jobs. `SCHED_BATCH` for all processes was worse than nothing
(53% on time against 85%, at 1,500 jobs/s).

## Affinity

With 300 runnable processes the machine was still 11% idle. Alternating 20 s runs on another idle VM, 39,713 jobs each:

| A group's five workers run on | On time | Admitted but late or expired | Idle | CPU-ms per job | Workers' part |
|---|---|---|---|---|---|
| Any core | 59, 61, 70% | 144, 54, 4 | 11% | 23.7, 22.6, 20.3 | 18.5, 17.7, 16.1 |
| One of 27 cores, leaving 5 to the others | 68, 75% | 0, 0 | 5% | 21.7, 20.2 | 17.2, 16.1 |
| **One of all 32 cores** | 71, 76, 80% | 6, 1, 2 | 1% | 22.2, 21.1, 19.9 | 18.4, 17.6, 16.6 |

I expected a shared cache to make the workers cheaper, and one noisy run suggested 22%. It does not: the gain is the idle time. Affinity limits
a group to one core, so a local cluster uses it only from two groups per core. Both settings belong to `up` and `bench`; a worker on its own
machine needs neither.

## CPU queueing is not a slow network

After the work on distant networks, 16 groups overloaded on four cores finished fewer jobs than a3fc69a, at a higher cost for each. The workers' own metric
showed why: on loopback, `round_trip_seconds` was 20 to 70 ms under load, since a heartbeat waits in the run queue at both ends. So the lease slots
doubled, the window grew, and the stock was 70 to 82 million triples instead of 55, with workers of up to 118 to 148 MB instead of about 90. A profile of the
first seconds of load had a fifth to a third of the samples in zeroing new pages.

| Option | Result |
|---|---|
| The kernel's minimum round trip | Not built: it is five minutes stale, and sees no delay that a proxy adds |
| The worker's own utilization | It was already there, and below 80% on most workers: a starved worker mostly waits for its peers |
| **The shortest heartbeat round trip of 1 to 2 s, for slots, window and pool** | The stock is 55 million again. Timeouts still follow the median, as they should under load |
| The same for planning leases | Reverted: with hops of 2 to 15 ms the plans stopped, and a test requires them. A saturated host still pays for their messages |

The first second of load also opened up to 3,540 connections between agents, each with a handshake, in a3fc69a too. Agents now connect before they are ready.
On four cores the agents' CPU per job over a cold 10 s run fell from 7.6 to between 3.2 and 4.3 ms. That change alone, in one run beside a compiler, was far worse
(1,013 expired): nothing slowed the first second any more, and the doubled slots took all of it.

`--groups 16 --rate 500 --duration 10 --seed 1` on four cores of a host at load average 60 to 90, 5,032 jobs. The changes were not measured one by one.

| Build | On time | Expired | CPU-ms per job |
|---|---|---|---|
| Before, one run | 30% | 12 | 24.5 |
| a3fc69a, just before that run | 35% | 38 | 21.4 |
| With minimum round trips for plans too, two runs | 21, 41% | 138, 12 | 37.4, 19.3 |
| a3fc69a, on four other cores meanwhile | 29% | 154 | 25.8 |
| After, two runs | 43, 54% | 41, 0 | 19.3, 15.0 |
| a3fc69a, alternately | 36, 27% | 240, 1,223 | 22.5, 29.8 |

Still open: admission has no rate of results in the first second of a cold overload, so it admits nearly all of that second. I believe that most expiries are those jobs.

## A burst with a long timeout

1,958 jobs in 2 s with `timeout_ms` 60000, and 20 ordinary jobs/s, on two groups. The `retry_after_ms` of a refusal tells the agent's throttle (500) from the ledger.

| Build, one run each | Refused | Cause |
|---|---|---|
| Before, four shared cores | 1,043, of which 4 were other banks' | 876 by the throttle: after one refusal only 64 collections run at once, and each of its own refusals prolongs that. Hundreds of deferrable submissions in the log also counted as running leases |
| Long timeouts wait for a token, and deferrable submissions count only against each other | 321, none of other banks | The starved cores needed 27 s, which is the limit. But 10 came in the burst's first moment: the highest admitted rate was 20 ms old, so the bank's ratio to it was far above 1 and its limit near zero |
| That ratio is at most 1; eight shared cores | 0 | |

## On an idle VM, against a3fc69a

3077482 and a3fc69a, alternately, three runs each on 32 cores, without link-time optimization. [The table](figures-before-batches.md#one-machine) has the ranges.
The burst is never refused, and at light load CPU per job is unchanged. 80 groups at 2,000 jobs/s (39,713 jobs) exceed this VM in both builds:

| Build | On time | Late | Expired | Refused in seconds 0, 1, 2 and 3 | Slowest 202 | CPU-ms: workers, agents, ledger |
|---|---|---|---|---|---|---|
| 3077482 | 24,274 | 705 | 45 | 0, 1, 437, 1,062 | 2.8 s | 19.6, 2.9, 2.9 |
| | 22,036 | 678 | 42 | 0, 3, 395, 1,051 | 3.2 s | 19.9, 3.3, 3.3 |
| | 21,640 | 1,180 | 3 | 0, 21, 348, 1,173 | 3.3 s | 20.1, 3.3, 3.3 |
| a3fc69a | 24,489 | 9 | 32 | 301, 990, 1,210, 1,075 | 1.7 s | 21.2, 2.2, 2.1 |
| | 23,422 | 1 | 3 | 45, 478, 928, 999 | 2.1 s | 21.1, 2.3, 2.0 |
| | 26,367 | 6 | 0 | 71, 494, 801, 947 | 1.8 s | 19.9, 2.0, 1.8 |

**The late jobs are a regression, and it is not fixed.** In two runs the refusals of five successive seconds were identical while the median latency was 175 to 415 ms.
So every job of some fixed set was refused beside idle workers, which suggests one backlogged agent rather than admission.

One more run of 15 s confirmed that. Of 12,117 refusals, only 425 were for overload, and the others were 424s for `bank-00`, which "did not answer in time". That bank had 6,012 of its
6,269 jobs admitted and 1,787 of the 1,795 late ones, while the next seven banks had half admitted. No agent got more than 0.34 cores, and the busiest needs 0.28 at half the rate.
So the starved agent keeps accepting its own checks while its contributions time out, and the 424s keep the load below what admission would refuse. Not tried: a 429 for
the bank's own checks while its contributor's delay is high. Which change since a3fc69a exposed this was not isolated; connecting early is a candidate.

Below capacity a cold start costs no job: `--groups 80 --rate 1000 --duration 6` had 5,984 of 5,984 on time in both of two runs, and the slowest 202 took 123 and 135 ms.
