# Stored formats apart from wire and domain types

## Problem

One set of serde structs was the domain model, the wire format and the disk format. postcard has no field names, so adding a field to
`JobHeader` would have compiled, and made every stored log unreadable or misread. Several changes of that kind were about to follow.

## Pinning a3fc69a first

`tests/released` has a cluster that the released binary wrote. What it took to make it last:

| Obstacle | Answer |
|---|---|
| Ledger time never decreases, so a machine whose clock is before the data would stall | The data was written under libfaketime, two years in the past. Every run now also tests that much calendar time. |
| Budgets refill within 30 days | A window of 2^32 - 1 s, which restores one query in 27 years |
| Fixed ports, absolute paths, a book's age | The test forces a move to free ports; paths are relative; `tar --touch` |
| fjall preallocates journals of 64 MiB | A sparse archive, of 275 KB |

Preloading libfaketime into the Python driver broke its `sleep`, so only the binary gets it.

## Options (compared by reasoning; only the last was built)

| Option | Why not, or why |
|---|---|
| A self-describing encoding with `serde(default)` | Larger entries, and a rename is still a silent change |
| One schema with `since` markers on fields | Least code, but nothing is frozen: an edit changes version 1 too |
| Version 1 converts to version 2, and that to the domain | Each new version adds a link to a chain of handwritten conversions |
| A macro that declares each version's types and their conversions to the domain | Kept. A new field costs one line in each version, and does not compile without them. |

The price is that `v1.rs` and `v2.rs` repeat each other, on purpose, and that encoding copies a value first. That copy was not measured.
Three later changes (the job's subject, the budget's refunds, the parameters) each took those two lines.

## Constants are part of the format

Four timing constants were known to affect how a log applies. Reading the state machine found five more: the attempt limit, the skip limit,
and the bounds on epochs, outbox ranges and recent keys. All are now `Parameters`, in the state, changed only by a command. A log of
1,200 released entries must replay to the six released snapshots, which fails on any changed rule, not only on a constant.
`JOB_OVERHEAD_BYTES` stays a constant: snapshots hold sums of it, so that test pins it.

The leader adds its measured round trip to the lease times. With 35 ms added to everything sent, it logged 1,025 ms about four seconds after the onset.
That gained nothing measurable at 70 ms, where 800 ms already gave 1.0000 leases per job. It keeps the margin for a pause the same.

## A key file of an unknown version

A file whose checksum holds, with its own version byte or with ours, stops the worker. Anything else is damage, and is repaired. Stopping for
every first byte but 1 would have turned a file of random bytes into an outage.
