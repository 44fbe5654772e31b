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
  need near 10,000 jobs/s (an estimate). An agent uses two threads unless it is confined to one core.
- **Deadlines** come from the ledger time in the directory plus local monotonic time. A sample is a lower bound, so it cannot lengthen a
  deadline. An estimate that a slow sample does not contradict is kept; otherwise a pause of the agent would shorten the next deadlines by its length.
