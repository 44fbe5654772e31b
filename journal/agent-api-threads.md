# Threads for the API

**Problem.** On 400 workers at 14,000 checks/s, goodput fell to 7,500/s with most machines half idle. One cause was the largest bank's agent: its own submissions saturated it, and every batch of
every shard waited for its vote. Tokio serves tasks in order, so a contribution waited behind thousands of HTTP connections, at each of its five wake-ups.

**Choice.** The HTTP server has a runtime of its own. Clients choose how much work it gets. All other work has been admitted by a leader, and so is bounded: contributions, applications and callbacks.
The kernel shares the cores between the two runtimes.

| Option | Verdict |
|---|---|
| A runtime for the contributions, by routing their channel | Not built. A replica can connect before the route exists, and the siblings' exchange would stay behind the API. |
| A limit on the submissions in progress | Not built. Reading and refusing a request is most of its cost. |
| Half of the threads for each runtime | Built first. Refusals and a saturated contributor were slower. |
| **As many threads for each as the agent had** | Kept. An idle thread costs nothing. |

With one thread, as in a local cluster that has more workers than cores, there is no second runtime.

## Measurements

Profile `simulation`, three alternating runs on an idle 32-core VM, each benchmark on eight cores of its own. The burst is
`BULWARK_AGENT_THREAD_COUNT=2 bulwark bench --consortium-wide --read-percent 0 --groups 2 --banks 12 --rate 100 --duration 10 --burst bank-00:3:6:20000`, which is more than two threads can refuse.
The examples have four threads.

| | One runtime | Half of the threads each | As many each, in a later series |
|---|---|---|---|
| Burst: `bank-01`'s checks on time | 46%, 40%, 48% | 100% | 97%, 100%, 100% |
| Burst: goodput | 72, 61, 65/s | 176, 175, 164/s | 211, 233, 263/s |
| Burst: a 429, p99 | 3.6 to 4.4 s | 9.5 to 12.5 s | 1.7 to 5.3 s |
| `contribution_rate`, 160,000/s offered | 150,000 to 159,000/s | 123,000 to 131,000/s | 154,000 to 160,000/s |
| `submission_rate`, 6,000/s: CPU-µs for a check | 352 to 360 | 344 to 355 | Not run |
| `submission_rate`, 12,000/s offered | 11,950/s | 10,800 to 11,940/s | Not run |

**Wrong guess.** I expected fewer threads to save wake-ups. A batch of 24 rows took 10.8 of them and 1.1 to 1.3 CPU-ms with two threads as with four.
