# Connections between processes

Distant and lossy links, and name resolution, are in [transport-loss.md](transport-loss.md).

## Problem

Between virtual machines a small packet costs about 130 µs of CPU and a byte about 5 ns, against 12 µs and 0.5 ns on
loopback. A job is some 60 small messages and 3 MB, so the packet count matters as much as the bytes. And a healed
partition must not leave a link stuck in TCP's backoff, since a job has 3 s.

All figures are from `examples/transport_cost.rs` and `examples/partition_recovery.rs`, in a private network namespace, on
a machine with a load average of 70 to 150. The CPU times are noisy for that reason; the segment counts are exact.

## One connection per direction, or one per pair

The first version (ba70766) let each process dial its own connection, which needs no tie-break. Calls get their TCP
acknowledgement with the response, but the workers' messages are one-way, so their receiver sends pure acknowledgements.

| Two workers alternate, three runs | Segments per message | CPU, 200 B | CPU, 8 kB |
|---|---|---|---|
| One connection per direction | 1.50 | 13.6, 11.9, 14.3 µs | 16.8, 17.4, 13.4 µs |
| One shared connection (1231acb) | 1.00 | 12.1, 11.8, 12.2 µs | 15.7, 15.8, 12.5 µs |

I had guessed 2.0 segments for the first row; Linux acknowledged only every second message. The gain is a third of the
small packets, and about 8% of their CPU time on loopback. It was not measured by itself between machines.

There is still no tie-break. Both sides dial when they need to; the higher node ID switches to the lower one's connection
once that exists, and its own closes when idle. The price is that messages can be reordered at the switch, which the worker
protocol tolerates. `worker_bulk` stays one per direction: it has few messages, and its 600 kB take 14 segments either way.

Rejected without building: clearing `TCP_QUICKACK` on one-way connections. It needs a system call per read, and with no
reverse traffic a sender that fills its congestion window with small segments waits for the 40 ms timer.

## Batching

`send` only queues. The connection's task gathers all queued frames into TLS records with one vectored write, without an
intermediate buffer. Sixteen 200-byte messages queued together cost 1.3 µs and 0.06 segments each, against 12 µs and 1.
There is no batching timer: it would add its delay to each of a job's ten or so sequential rounds.

Bulk data costs 0.45 to 0.65 ns per byte for both ends, a tenth of what the network between machines adds, so I did not
pursue kernel TLS or fewer copies.

## Dead connections

Time from the end of a partition to the first successful call, one run each. The partition is the loopback interface
taken down, so a connection attempt fails at once; with silent loss it can add up to the 0.5 s connect timeout.

| Partition | 0.3 s | 0.7 s | 1 s | 1.5 s | 2 s | 4 s | 7 s | 15 s |
|---|---|---|---|---|---|---|---|---|
| TCP's own backoff | 0.34 | 0.75 | 0.49 | 2 | 1 | 2 | 6 | 12 |
| `TCP_USER_TIMEOUT` of 1.5 s, then redial | 0.34 | 0.75 | 0.45 | 0.25 | 0.22 | 0.23 | 0.25 | 0.31 |

The kernel's timeout was chosen over application pings: it costs no wake-up or packet on a healthy link, and it does not
mistake a paused process for a dead link until that process's receive window fills. 1.5 s allows three retransmissions.

A client that only waits in a long poll sends nothing, so it needs keepalive probes. I first probed after 1 s, which for a
replica with 160 clients computes to 320 packets per second, 4% of a core between machines. It is now 4 s; a redirect from
the old leader covers the gap.

## The accept byte

In TLS 1.3 the client finishes its handshake before the server has checked the client's certificate. A refused request
would look like one with an unknown outcome, and an agent would answer 503 where nothing was saved. The server therefore
sends one byte after authorizing, at the cost of one round trip per connection.

## Threads

Workers have one thread. Agents and replicas with one thread against two, whole cluster, development build, 2 groups at 150
jobs/s, alternating: 33.3, 34.3 and 33.4 against 36.1, 34.6 and 35.5 CPU-ms per job. One thread saves about 5%, but caps a
busy bank or a shard leader at one core. They keep two where the machine has two.
