# Sealing inputs

## Problem

A job with five contributors has six inputs, each shared for two candidates of five members: 60 sealed shares, of which one
group opens 30. The budget for a whole job is 15 CPU-ms.

## Options

`cargo run --release -p bulwark-signing --example job_cryptography`, microseconds, on a machine that was also compiling.

| Option | Sealing, per job | Opening, per member | Per job, five members |
|---|---|---|---|
| HPKE for each share, and a signature (from an earlier spike's 47 µs per operation; not built) | 2,900 | 600 | 5,900 |
| A temporary sender key whose agreed keys both sides cache, and every member checks all signatures (`baseline`) | 140 | 339 | 1,835 |
| **The same, with a certified sender key; only the king checks the signatures** | 156 | 18, and 317 at the king | 563 |
| Static keys on both sides and no signature (not built) | | about 18 | about 150 |

The first guess was that encryption would dominate. Once keys were cached it cost 3 µs per share, and the 30 Ed25519 verifications
were 94% of opening. Certifying the temporary key moves a member's authentication into the cache, at 390 more bytes per job.

The last row fails the threat model. A submitter may send anything, and may also operate a member, whose sealing key it then
holds. With only symmetric authentication it could replace another bank's share for that member, and with three members up the
shifted share defines the input. So one member still checks the signatures. A semi-honest king does that even at the submitter.
(That conclusion was too strong, and the signatures are gone: see [protocol-input-macs.md](protocol-input-macs.md).)

## Details that mattered

- Shares are encoded at a fixed width. With variable-length integers, a ciphertext's length would depend on the share.
- A member that cannot decrypt reports `Unreadable`, not `Invalid`. Otherwise replacing a worker would fail every job in flight.
- Duplicate candidates are refused before sealing, because they would reuse a key and a nonce.

## A mask was opened twice

`verdict_key` first depended on the job ID alone. The independent promise check set `retention_seconds = 1`, reused an idempotency
key after its job was pruned, and got two receipts with one `mask_commitment`, whose masked verdicts differed by 7: approved
against all failed. The key now also depends on the request digest and the deadline.
