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
