# One provisioning path, with keys generated by their operators

## Problem

The privacy claim is that two operators learn nothing. A tool that generates every key on one machine voids it: whoever ran the tool can
open every sealed share. But a demo, a test and a 400-machine benchmark all want one command.

## Options

| Option | For | Against |
|---|---|---|
| Generate everything centrally | One command | One machine has seen every key |
| A central path for tests, and a separate request flow for production | Each is simple | The production path would run in one test and nowhere else |
| Only the request flow; `init` and `up` run both of its sides in a loop | One implementation, run by every cluster | A certificate request is built and parsed for each process |

We took the third. Its cost is small: `init` of 1,110 processes takes 0.3 s of user CPU time (development profile), signatures included.

## What the authority is trusted with

The CA alone admits nobody, since the topology pins each TLS key. That also gives revocation without revocation lists: a replacement is a
revision with another pin. The remaining power is the topology itself. An authority could give a contributor a topology with its own sealing
keys for three workers. Signing the topology with the CA key does not help, because the authority is the adversary in that case. So:

- `install` refuses a topology that lists other keys for the installing process, and
- `install` prints the topology's SHA-256, which operators compare with each other.

Together these mean that every key in the agreed topology was confirmed by its owner. The comparison is manual; nothing enforces it.

## Changes that a revision may not make

- **A worker's operator.** Repair gives the replacement the same FROST share, and the former operator keeps its copy. Three such changes
  in one group would leave three former operators with a signing quorum. Changing operators means adding a group and draining the old one.
- **The shard table, or a group's shard.** A retry finds its job by `job ID -> shard`, and a group's key and triple ranges are in its shard's
  ledger. Adding a shard needs a table per time range and a lookup in both; it is not built.

A drained group stays in the topology for good, which keeps its key in the key set with no further state.

## Durable files

The first version renamed files into place without fsync, so a power loss after `keygen` could lose a bank's root secret after its public
key had been sent. `init` of 1,110 processes (about 5,500 files), development profile, on 32 cores at a load average of 50 to 180, each
variant alternating with the first:

| Variant | Wall time | Commit |
|---|---|---|
| No fsync | 0.8 to 6.1 s (9 runs) | |
| fsync of each file and its directory, serially | 7.9, 16.3, 21.7, 25.9, 31.1, 40.1 s | f3e5de6 |
| The same on a thread pool, so that fsyncs share journal commits | 5.6, 6.0, 7.3 s | 13b4581 (kept) |

One `syncfs` at the end was not tried: it also waits for every other writer's dirty pages on that file system.

The topology of that cluster is 368 kB. A copy in each directory would be 408 MB, so `init` and `up` hard-link it, and the whole output is
58 MB. Each directory still stands alone when it is copied or moved. `install` copies, since its source may be on another file system.

## Found while writing the manual

The manual said to back up a bank's root secret, but no command could use the backup: `keygen` always drew a new one. `keygen --root-secret`
closes that. Likewise the retention could be set in the first plan and never changed, which `authority configure` fixes.

## A deployment from the manual alone

The example plan was deployed on loopback with one directory for each of its ten operators. systemd itself could not be started, so each
process ran as an unprivileged user with read-only configuration, and one of each role under `strace`. Their 76 system calls are all in
`@system-service`, and none mapped writable code. Addresses were numeric, so name resolution under the unit is untested.

- The documented `force-recovery` failed, because the unit overrides the data directory. It now says so.
- A test for something else found a bug in adding a group. A submitter with the new revision named the new, not yet started group as its
  second candidate whenever it had no better one, and contributors without the revision refused. The first test of adding a group never saw
  it: it began with two available groups. A group without a key in the ledger is no longer a second candidate.
