# The connections and small messages of batches

**Problem.** A batch of all banks is 300 small messages on as many connections. A message costs 9 µs on one busy connection, but 35 to 45 µs in that pattern, where each finds cold caches and often a sleeping thread.

**Method.** `batch_cost 4 50 1000 THREADS 0` runs a leader, 60 agents and four groups on loopback. The floor is the same pattern in a C program of 20 lines, with epoll, one `send` and one `recv` for each message, and no TLS.
All variants ran at once on four cores, three times, in the profile `simulation`. The host's load average was up to 90, so compare within a run. Cluster runs are `bulwark bench` with one group and 10 banks, and none had a violation.

## Each change's gain

| CPU-µs for a message, both ends; each row adds to the one above | Agents with one thread | With four |
|---|---|---|
| Before | 44.8, 37.4, 39.1 | 44.5, 43.3, 40.4 |
| [Own TLS records](transport-records.md) (b54afdad) | 40.0, 33.5, 36.4 | 39.2, 38.9, 37.8 |
| Separate tasks for the reader, the sender and the trust checks (88fe14c0) | 38.2, 31.3, 33.7 | 30.9, 35.3, 36.6 |
| `TCP_INFO` once for 64 KiB on a near link (412355e8) | 35.8, 30.3, 27.1 | 35.8, 35.6, 32.4 |
| The caller writes a `batch` frame itself (15c9f6f2) | 35.7, 31.1, 31.8 | 29.5, 30.0, 26.2 |
| Floor | 17.7, 23.1, 22.2 | |

An earlier series agreed for one thread. With four, separate tasks were between 2.5 µs better and 3.3 µs worse there, so their gain with four threads is uncertain.

I had expected the caller's own write to lose. It gains nothing on one thread, but with four it saves a sixth, presumably the wake-ups of the other threads. The other channels keep the sender's task,
since 16 frames queued together cost 1 µs each. `raft` still reads `TCP_INFO` for each write, since the detection of a lossy leader needs current counts.

A message is thus at about 1.5 times the floor. After the first change, the kernel had 63% of the profile, and no function in user space more than 4%. A loop that owns its sockets was not built.

## Two that lost

Both reduce the wake-ups at an MTU of 1,500. *Tunnel* sends all TCP through a TUN device and a forwarder, with CUBIC. Each was committed and then removed:
see the commits "Wake a reader for the rest of a frame instead of each segment" and "Run workers under SCHED_BATCH".

| | Neither | `SO_RCVLOWAT` | `SCHED_BATCH` for workers | Both |
|---|---|---|---|---|
| Tunnel, all on one overloaded core: jobs/s | 25, 16, 15 | 27, 18, 16 | **31, 19, 22** | 21, 23, 17 |
| Tunnel, four cores, 25 jobs/s without batches, alternately: workers' CPU-ms | 16.4, 16.7, 17.4 | 11.2, 14.9, 18.0 | 16.0, 13.0, 16.3 | 12.7, 16.7, 18.7 |
| The same: packets, thousands | 623, 628, 610 | 655, 654, 626 | 604, 564, 568 | 679, 617, 597 |
| Tunnel, four cores, 12 jobs/s, at once: workers' CPU-ms | 18.5, 20.0, 18.6 | 19.2, 18.8, 17.5 | 19.5, 18.9, 17.9 | 18.8, 18.6, 18.2 |
| Loopback, two overloaded cores: jobs/s | **138, 114, 103** | | 124, 101, 94 | |
| Loopback, two cores, 40 jobs/s: p99, ms | 540, 474, 276 | | 862, 338, 362 | |

`SCHED_BATCH` wins where a process on the worker's core delivers its packets, and costs a tenth where workers share cores with agents and replicas. The low-water mark adds packets, and its gain was not consistent.
Neither was run on separate machines, where `SCHED_BATCH` may well win. Starting the workers under `chrt --batch 0` tests that without a rebuild.

## Opening the connections

A handshake costs about 1 CPU-ms for both ends, and three round trips. So a process opens all its `batch` links when it first uses the channel, at random times within 25 ms for each group.
A replica reconnects as soon as the peer opens `ledger`. An agent retries every second, since no worker connects to it.

With 1,600 such connections and the 4,400 of the other channels, 85 idle runtimes took 2.5 CPU-ms each second, in one run. By extrapolation, 48,000 connections take 1.5 GB and 0.02 cores in the whole cluster,
without the kernel's memory and keepalive probes. An agent then has 400 more descriptors and a worker 125, of the unit's 65,536.

## Under loss and partitions

`traffic_latency group 8` through the tunnel, both variants at once, three runs. No message was missing.

| 600 kB: p50 / p99, ms; CPU-ms/s | Before | 15c9f6f2 |
|---|---|---|
| 20 ms, 1% | 85-87 / 288-338; 169-191 | 84-85 / 282-305; 156-167 |
| 30 ms, 0.3% | 77-81 / 299-422; 150-166 | 70-81 / 345-432; 140-150 |

After partitions of 0.1 to 15 s, calls succeeded again within 0.55 s, in one run.
