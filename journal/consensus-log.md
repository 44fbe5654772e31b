# The durable log

## Problem

Every entry costs five fsyncs. At 500 jobs/s, moving the benchmark's files to tmpfs cut CPU from 1.67 to 0.81 ms per
job, so the fsync path was half of the layer's cost. The log must also drop sealed inputs in bounded time when idle,
tell a torn write from corruption, and run on the simulator's disk.

## Options

One write and one fdatasync, 400 times, three alternating runs, ext4 on a virtual disk. CPU is the process's own.

| Method | 6 KB: median | CPU | Context switches | 260 KB: median | CPU |
|---|---|---|---|---|---|
| `raft-log` 0.4.6, defaults | 2 ms | 357 to 511 µs | 7 to 8 | 2 to 3 ms | 781 to 920 µs |
| `raft-log`, no batch wait | 493 to 628 µs | 218 to 286 µs | 6 to 7 | 1 ms | 701 to 749 µs |
| Append to an open file | 404 to 482 µs | 171 to 204 µs | 4 to 5 | 518 to 674 µs | 222 to 310 µs |
| Open, then append | 417 to 487 µs | 185 to 208 µs | 4 to 5 | 552 to 738 µs | 289 to 344 µs |
| Write after `fallocate` | 346 to 414 µs | 123 to 177 µs | 4 | 464 to 602 µs | 178 to 265 µs |
| Write over zeros | 157 to 194 µs | 57 to 91 µs | 2 | 408 to 485 µs | 215 to 281 µs |

`raft-log` is usable, but it opens its own files on its own thread, so the simulator could not tear its writes, and its
settings roll a file only by size or record count. It was measured and not integrated. The log is about 600 lines of
our own instead: segments of checksummed frames, one frame per fsync. All reads come from memory, so it needs no index.

Keeping the file open gains too little to justify a handle cache. `fallocate` gains little, because the first write to an
extent still changes metadata. Zeros gain a factor of three for small writes and nothing for large ones, where they would
double the bytes written. So only a frame of at most 64 KiB that extends the file is followed by zeros.

By itself, at 500 jobs/s on one thread, against plain appends (commit fe33757), alternating:

| Machine | Appends, CPU-ms per job | Zeros | Median commit |
|---|---|---|---|
| Load average 5 | 1.96, 1.64, 1.57 | 1.36, 1.29, 1.34 | 2.9 to 2.4 ms |
| Load average 60 | 0.97, 1.37, 1.31 | 0.77, 1.06, 0.95 | 3.3 to 2.5 ms |

The first version always added room for 32 frames, and failed the simulator's bound on disk use. Padding is now also
limited to half the file's size; the second row has that limit.

## Smaller decisions

- A frame is written only after the previous one is durable. So an invalid frame is torn if and only if no valid frame
  follows. Header checksums are salted per boot, or a command that contains a valid frame could make all five replicas
  discard their logs after one power cut.
- Files and memory are compacted separately: a segment goes as soon as a snapshot covers it, while memory keeps one more
  snapshot period for lagging followers. The log then needs no purge record.
- openraft purges nothing that a replication stream still has to send, so a slow follower would fill the leader's log.
  The client ends such a stream, and Raft falls back to a snapshot.
- openraft treats a failed snapshot installation as fatal, and holds later commands during a slow one. So the state
  machine restores the snapshot first, outside Raft; installing it then only writes the file.
