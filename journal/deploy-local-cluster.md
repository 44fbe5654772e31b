# A cluster of real processes on one machine

`up`, `demo`, `bench` and the integration tests share `LocalCluster`. Three things decide whether such a cluster is dependable: its ports,
its orphans and its start time.

## Ports

Every address is in the topology before any process starts, and a killed process must find its port free seconds later, while other clusters
start on the same machine.

| Option | Why not |
|---|---|
| Bind port 0, close, use the number | The number is in the ephemeral range, so any outgoing connection can take it. A cluster opens thousands. |
| The parent binds and passes sockets down | The `command` in `cluster.json` must restart a process without the parent |
| A loopback address per cluster (127.x.y.z) | Clients expect `127.0.0.1` |
| Lock files in the temporary directory | Clusters with different `TMPDIR`s, or different users, do not see each other's locks |
| **Blocks of 64 ports, owned by listening on the first** | Chosen. The kernel arbitrates, and releases a block when its owner dies. |

The first version assumed that the ephemeral range starts at 32,768. On a machine where it is 16,384 to 32,767, a benchmark failed with
`Address already in use`. The range is now read from the kernel, and blocks inside it are used last.

A stopped cluster owns nothing, so another can take its block. On a restart it then moves to new ports under a new topology revision. It
moves only if the block's *first* port is taken. If just a process's port is taken, the likely cause is that process itself, started by hand and
still running, and moving would start a second process on the same data directory. The start fails with that process's error instead.

## Orphans

A test that is killed must not leave 25 processes behind.

| Option | Why not |
|---|---|
| Kill the children in `Drop` | Does not run on SIGKILL (kept for the normal case) |
| The child exits when a pipe from the parent closes | A child that a fault test has stopped with SIGSTOP never reads the pipe |
| `PR_SET_PDEATHSIG` in `pre_exec` | Needs `unsafe`, and replaces `posix_spawn` with a `fork` of a large benchmark process |
| **`PR_SET_PDEATHSIG` set by `bulwark node` itself**, when `BULWARK_PARENT_PID` is set | Chosen. The child then compares its parent's ID, in case the parent died first. |

The signal fires when the parent *thread* ends, and an async runtime's blocking threads end when idle. One thread that never ends therefore
spawns every child.

## Start time and memory

The first version spawned every process at once. Workers that starve for CPU miss each other's heartbeats, start new epochs and recruit
guests, which costs more CPU and leaves connections open. Now at most two processes per core (and at least 25) are between spawn and `/readyz`.

`bulwark up --groups N --banks 60`, release build, on 32 cores that other builds and tests kept at a load average of 140 to 300. Each row is
one run, so the wall times say little; "cores" is the cluster's CPU time over its wall time.

| Workers | Start | Cores | Ready after | CPU-s | Suspicions | Descriptors per worker |
|---|---|---|---|---|---|---|
| 20 | All at once | 4.6 | 1.7 s | 8 | 0 | 32 |
| 400 | All at once | 17.8 | 7.5 s | 134 | 363 | 43 |
| 400 | Window (5729019) | 10.9 | 8.2 s | 89 | 5 | 32 |
| 400 | All at once | 2.6 | 180 s | 461 | not read | 85 |
| 400 | Window | 2.2 | 125 s | 276 | 4,299 | 81 |
| 1,000 | Window | 9.8 | 87 s | 855 | 1,770 | not read |

The window saves a third of the CPU time, and no wall time when there are cores to spare. It cannot help once the *idle* cost exceeds the
available cores: an idle worker takes 6.5 ms of CPU a second and an idle replica of a shard with 20 groups about 100 ms, which is 4.7 cores for
400 workers and would be 11.5 for 1,000. That is what the last three rows hit, so the goal of 1,000 workers in 60 s was missed under this load.

The first guess was that page faults dominate a start. They do not: a worker has about 500, and needs 0.16 CPU-s to make its key and fill its pool.

An idle worker has about 50 MB of private memory, of which 28 MB is its triple pool, so 1,000 need about 50 GB. With 20 workers, resident
memory per worker (the shared binary included) under mimalloc's settings:

| Setting | Worker | Replica | Agent |
|---|---|---|---|
| Default | 78 MB | 44 MB | 34 MB |
| `MIMALLOC_ALLOW_THP=0` | 64 MB | 23 MB | 21 MB |
| `MIMALLOC_PURGE_DELAY=0` | 63 MB | 43 MB | 31 MB |
| Both | 54 MB | 23 MB | 21 MB |

The default stays, since both settings trade memory for page faults under load, which was not measured.
