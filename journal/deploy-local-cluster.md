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

