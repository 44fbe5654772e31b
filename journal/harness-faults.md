# Injecting faults into real processes

**Problem.** Signals give pauses and crashes. Isolation, clock skew and disk faults have to work without root, on loopback, and
without hooks in the service.

| Option | Why not |
|---|---|
| Network namespaces or a packet filter | Need privileges. Time namespaces do not shift the wall clock. |
| A TCP proxy in front of each process | Adds a hop to every measurement, and cannot tell which process opened a connection |
| Fault switches in the transport and the clock | The tested code would differ from the shipped code |
| A preloaded library, controlled through a mapped file | Chosen. Only targets load it. |

These were compared on paper; only the library was built.

**Isolation delays bytes instead of dropping connections.** A reset tells the peer at once, which is the easy case. The library
fails reads and writes with `EAGAIN`, so both sides see only silence. Tokio's epoll is edge-triggered and would never wake those
sockets again, so the library records each registration and renews it when the fault ends. An isolated leader then costs the same
write outage as a paused one (314 and 333 ms, the worst of ten each).

**State follows from the set of active faults.** Undoing each fault by itself breaks when they overlap: the end of one pause would
resume a process that another still holds, and a restart would lose its clock offset.

## Making jobs finish at their cut-off

The shortest timeout, 200 ms, leaves 100 ms until the cut-off, and a job takes about 30 ms. The aim was hundreds of successes each
second in the last 50 ms.

| Attempt (4 groups; 16 s unless stated) | Successes near the cut-off per second | Expired |
|---|---|---|
| Pause three members of each group for 120 of every 200 ms, 1,000 jobs/s (in 7d218f2) | 53 | 4,543 |
| `fsync` 15 ms slower on all replicas, 500 jobs/s, development build | 24 | 7,167 |
| 6, 8 and 10 ms in turn, 500 jobs/s | 158 | 5,317 |
| 3, 5 and 7 ms in turn, 500 jobs/s | 170 | 482 |
| 4, 6 and 8 ms, 600 jobs/s, 60 s, saturated machine | 212 | 18,841 |
| The same for 16 s, beside two other clusters, with all-to-all openings | 87 | 6,041 |
| The same for 60 s, on a quieter machine | 93 | 778 |
| The same at 900 jobs/s | 176 | 1,114 |
| 6, 8 and 10 ms, 900 jobs/s, 60 s | 378 | 18,058 |

Pausing workers was the wrong guess: it also stops triple generation, so two thirds of the jobs were refused. A slow disk delays
only the commits, including the one that certifies a result, which is where the race is. The scenario uses the last row. It is tuned to this
machine, since jobs can miss the window on either side; a delay that follows the measured latency would not be. No attempt had a violation.

## Too few pauses

2% of 20 workers each minute is one or two pauses in five minutes, which tests almost nothing. `one_dead_pauses` has 100 times as
many, and `random_faults` overlaps 360 faults of all kinds in two minutes. The first run of the latter never started: a replica hung
after the elections that the pauses for the rollback copies caused. It did not recur after a lock-order deadlock in the replica's
metrics export, which an independent check had found, was fixed.

## Every scenario, before a3fc69a

`benchmarks/scenarios.py NAME --seed 11`, one full-length run each of a build before a3fc69a: 4 groups, 60 banks and 100 jobs/s unless stated, on one
32-core AMD EPYC virtual machine. `burst` and `deadline_race` ran alone, and the others eight at a time. No run had a violation, and each met its targets.

| Scenario | Faults | On time / offered | p99 | Other figures |
|---|---|---|---|---|
| `steady` | None, 60 s | 6,038 / 6,038 | 81 ms | 54,267 triples per job |
| `one_dead` | Member 0 of every group dead for 5 minutes; 2% pausing per minute | 30,446 / 30,446 | 134 ms | Stock ratio 1.001 |
| `one_dead_random` | The same with random members | 30,446 / 30,446 | 112 ms | Stock ratio 1.001 |
| `one_dead_pauses` | The same with 200% pausing, for up to 1.5 s | 30,446 / 30,446 | 138 ms | Stock ratio 0.999 |
| `two_dead` | Two members of every group dead for 5 minutes | 30,446 / 30,446 | 149 ms | Stock ratio 1.003 |
| `pauses` | 20% pausing per minute for 50 ms to 30 s, for 5 minutes | 30,242 / 30,242 | 113 ms | Triples consumed / needed 1.000 |
| `rolling_restart` | SIGTERM to every replica and worker, 3 s apart | 7,975 / 7,975 | 216 ms | |
| `burst` | One bank adds 3 times the capacity (1,422 jobs/s) for 30 s | 47,280 / 132,283 | 646 ms | Every admitted job on time; goodput 1.08 times capacity; other banks 100%; refusal p99 29 ms; largest process 205 MB |
| `deadline_race` | 900 jobs/s with 200 to 210 ms timeouts, slow disks, leader pauses, clock jumps of ±5 s | 47,719 / 54,231 | 321 ms | 606 successes/s in the last 50 ms; 4,545 expired and refunded |
| `leader_kill`, `leader_pause`, `leader_isolate` | Ten times each | 5,433 / 5,433 each | 334, 312, 342 ms | Longest write outage 324, 315, 337 ms; one lease per job |
| `replica_disks` | Replicas wiped, rolled back, full and stalled, the leader included | 3,405 / 3,405 | 231 ms | |
| `worker_disks` | Every member of one group loses its disk in turn | 2,534 / 2,534 | 73 ms | |
| `shard_restart` | Three replicas killed for 1 s, then all five | 1,863 / 1,888 | 1,831 ms | 25 refused; none expired |
| `webhook_faults` | The busiest bank's webhook down, then stalled, for 6 s each | 1,922 / 2,075 | 5,730 ms | Other banks 100% |
| `silent_contributor` | An agent paused, then isolated, for 5 s each | 1,672 / 1,888 | 2,650 ms | 201 refused with 424; none expired |
| `agent_restart` | The busiest agent killed, stopped, wiped and out of disk space | 2,025 / 2,075 | 687 ms | 50 refused with 424 |
| `random_faults` | 360 overlapping process, network, disk and clock faults in 2 minutes; timeouts from 200 ms | 13,046 / 13,634 | 1,304 ms | 55 expired |

The stock ratio is the mean stock in the run's last quarter over that in its second. Two results depend on the machine. Whether
`deadline_race` reaches 200 successes/s near the cut-off depends on its disk delays matching the job latency. The refusal p99 of `burst`
needs spare cores for the bursting bank's agent: with one thread it is about 500 ms.

## Readiness and hung syncs in the fault matrix

The first run with the new cells found four bugs: [a slow link](bugs/slow-link-to-one-agent-refuses-all.md), [a hung key set](bugs/hung-key-set-stops-shard.md), and agents that stayed ready [without a book](bugs/hung-book-load-leaves-agent-ready.md)
and [without a connection](bugs/unreachable-agent-stays-ready.md).

The first version of the readiness check started 5 s after the fault. `agent.large-packets` then failed by one request, since the agent was ready for 7.3 s: each replica's connection must first carry a large call and time out, and the
agent then allows 2 s for a reconnection. The check now starts after 8 s, which the two bugs about readiness still exceeded.

Three cells failed at the same instant while compilers filled the host's disk queue, with commits of 300 to 700 ms. They passed on a memory file system.
