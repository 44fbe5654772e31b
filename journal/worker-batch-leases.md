# Batch leases at the workers

**Problem.** With [batches](batch-protocol.md), members hear of a lease before their coordinator and before its commit, and up to 64 checks share each message. The worker assumed the
opposite everywhere: the coordinator sent the lease with its inputs, added the signature, and knew every lease that a member knew.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The unit of planning | Rows with the same abstentions form a partition, and each partition has the schedule that a single job had | One schedule for the lease: five applications, each with a wrong MAC at another member, leave no three members that can read all rows. One for each row: a pause would cause 64 plans. |
| How the coordinator learns of a result | Members send it a copy of their shares. It verifies and reports only what a later renewal still shows live. | Renewals alone come every 150 ms, after the plan's timeout. A bare notice would need a new plan when the leader misses a share. Reporting at once verifies and logs each result twice. |
| Floors | Only polled leases and the group's record raise them | They followed the members' reports, so standbys dropped the blocks of a lease with a slow commit. `floor-at-uncommitted-lease.patch` restores that. |
| A first plan's member has not finished the blocks | It waits for them | Blocks are offered once three members have them, so at an empty pool an abstention would be common |
| Fetching an input | One source at a time | A standby needs up to a megabyte, and all sources at once would triple that |
| Who proves that no verdict was opened | Only a member whose session holds the blocks | A restarted member truthfully remembers no opening |
| Nonces | Drawn in the slice after the first round's messages have left | A precomputed pool holds copies of the key share, which a refresh must erase |

These alternatives were rejected on paper, except where a planted bug is named.

## What failed

- **One fetch at a time for each lease.** A standby that got a second plan, for other rows, waited for the first fetch's timeout: 111 ms, where the test allows 25. Inputs that are
  found missing together now have a pass of their own.
- **Repeating shares only to the new plan's members.** With 5% of the messages lost, a typical job took three plans (about 300 ms, with 1.7 repeated plans for each lease), and one of 1,000 expired. A new plan
  keeps one member of the old one, so it started nearly afresh, and had to fetch the inputs too. Members now repeat all their plans, and `Resume` reaches the old plan's other members.

## Signing

The rows of a plan share three field inversions at each signer, and peers' commitments are decoded before the outcome is known. That makes the encoding of FROST's transcript our code, which
[signing-cpu.md](signing-cpu.md) declined for 30 of 144 µs. A test compares every share with the library's. The gain was not measured again by itself.

## Measurements

`group_rate` after cef2168f, profile `simulation`, checks of 60 banks, 64 open. The five workers and the driver shared **four** cores of a host with a load of 10 to 20, so the rates are no
figures for five cores, and CPU time is the better measure. The first two rows alternated.

| Leases | Jobs/s | Workers' CPU-ms for each job |
|---|---|---|
| Single jobs | 447, 489, 423 | 8.45, 7.56, 7.90 |
| Batches of 16 | 614, 537, 425 | 5.73, 5.27, 6.25 |
| Batches of 1 | 247 | 10.65 |
| Batches of 4 | 487 | 6.14 |
| Batches of 64, 128 open | 527 | 6.31 |

Both kinds of lease already had the cheaper TLS records and sign tests. A batch of one row costs more than a single job, probably since its members receive 183 messages with inputs instead of three.

**Not measured separately:** keeping inputs and rounds out of the state machine's full turn, deferring the nonces, and sparing the coordinator.

**Not built.** A round still waits for one step of generation, which is one level of 1,408 blocks; shorter slices need a resumable generator. The pool keeps its size, so a worker on loopback has stock for 63 default
jobs, one fewer than the largest batch.
