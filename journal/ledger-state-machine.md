# The ledger's state machine

## Idempotency without reading the store

A submission must have no effect if its job ended long ago, and terminal jobs are on disk.

| Option | Outcome |
|---|---|
| Every replica looks the ID up while it applies the entry | Not built. Five lookups per job, disk waits inside `apply`, and a hole: after a boot the store is ahead of the replayed state. If a job was pruned and its ID reused, the index points past the replayed entry, the replay finds "no such job", and that replica admits a job that the others refused. |
| **The leader looks it up, and the command says up to which entry** | The state keeps the keys of the last 16,384 terminal jobs (0.3 MB), and checks only those after that entry. If the command is older than that, it has no effect and the leader looks again. |

So `apply` does no I/O, and the store cannot make replicas diverge.

Jobs are keyed by submitter and ID. With the ID alone, a contributor, which sees the ID before the ledger does, could submit it first.

## Leases across an outage of the ledger

Extending leases at a term's first entry is not enough. A leader stuck in fsync, or cut off and restored within its term, stamps entries
while no renewal can commit, and would expire every lease. The entries themselves show this: each names the commit index at its creation.
An entry stamped more than 400 ms after the newest entry that it certifies extends all leases. The bound is the lease (800 ms) less two
report intervals. The leader ticks every 100 ms while a lease is live, so silence of the groups does not look like an outage. The cost: while
commits take over 300 ms, a dead group's leases do not expire.

## The outbox

A callback is a terminal entry's number in its bank's sequence, and the outbox is a set of ranges of those numbers. A snapshot with 40,000
undelivered callbacks is within 64 bytes of one with 20,000. A cursor alone would let one failing callback block or repeat all later ones. The
ranges are capped at 4,096; past that, an acknowledgement that would split a range is ignored, since repeats are allowed and losses are not.
A redelivery appends a copy of the record, which needs no further structure.

## Mistakes

- A policy that the replica did not know skipped the check of `block_count`. A submitter could then burn a pool's whole stock with one
  refunded job, or hold 65,536 blocks in the queue for a minute and get other banks refused. Unknown policies are now rejected.
- A short retention could prune a job before its deadline, while its contributions were still valid for a second evaluation.
- One statement read the replica's status and its statistics. The status guard lived to the end of the statement, replication takes the
  two locks in the other order, and four replicas hung within three minutes of repeated leader pauses. No unit test saw it.
