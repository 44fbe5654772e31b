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

## One thread for each role

**Problem.** On separate machines one starved agent machine set the capacity, and contributions had no priority. They also shared their runtime with callbacks and with the ledger traffic of every refusal.
`strace -f` showed that most events woke two or three threads: a Tokio worker that finds a task wakes another one to look for more.

**Choice.** Every thread has a runtime and sockets of its own.

| Thread | Work | Niceness |
|---|---|---|
| Main | Contributions, applications, siblings and heartbeats | 0 |
| `ledger` | The links to the replicas, the seen entries and callbacks | 0, since callbacks belong to admitted checks |
| `api`, up to four | HTTP connections, in turn | +5 |

Profile `simulation` on a busy 32-core host, where sequential runs differ by 20%. So variants ran at the same time, on the same cores.

| | Two runtimes of four threads | A runtime for each thread |
|---|---|---|
| 6 agents at 120 checks/s: CPU-ms each second, three runs. The second column also has the cheaper budget keys, about 2% here. | 389, 407, 402 | 362, 376, 381 |
| The same: wake-ups each second, without the journal's | 4,330, 4,700, 4,670 | 2,850, 3,050, 3,100 |
| Full batches: CPU-µs for a row | 34.9, 34.9 | 36.0, 34.3, 34.5 |
| Ten agents on three cores that run a third of the time, 3,000 rows/s: the last vote's p50 / p99 in ms, alternately | 103 / 191, 43 / 138 | 95 / 233, 40 / 227 |
| `submission_rate` at 6,000/s: CPU-µs and wake-ups for a check, alternately | 303, 2.0 | 288, 0.9; 269, 1.0 |
| The most rows that one agent contributes each second | Over 100,000 | 67,000 to 82,000 |

**The niceness has no measured gain.** With ten agents and the generator on one core, three alternating runs gave 186, 212 and 110 checks/s without it, and 161, 279 and 220 with it, which is within that host's noise.
It cannot add capacity: a fair scheduler gives a thread with little demand all that it asks for, whatever its weight. It only orders the work. Its cost showed in the first of those runs, where refusals took up to 7 s and 4% of the admitted checks were late by the client's clock.

| Option | Verdict |
|---|---|
| `SCHED_IDLE`, or niceness 19, for the API | Not built. Admission would fill the machine with contributions, and its banks would get no answers. |
| Two API threads instead of four | 5% less API time at 800 requests/s, in two runs. Not kept, since bursts need the threads. |
| The API's thread writes to the ledger link itself | Not built. It saves one of four wake-ups, but a preempted API thread would hold the link's lock against heartbeats and callbacks. |
| Heartbeats on the `ledger` thread | Not built. They report the load of the thread that contributes. |
