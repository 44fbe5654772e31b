# A MAC for each worker instead of a signature on each input

## Problem

Each sealed input carried an Ed25519 signature. For five contributors that was six signatures in the agents and six
verifications at the king, on the critical path; for 60 contributors, 61 of each. A share was already authenticated by its
certified sender key. The signature had one purpose: an input passes through the submitter, which may operate a member, hold that
member's key, and replace that member's share of another bank's input. With three members up, the changed share defines the input.

Nothing used non-repudiation. No receipt, log or audit refers to an input's signature, and the ledger drops inputs at the terminal
state.

## Options

Microseconds per job with five contributors, fastest run, measured as in [signing-cpu.md](signing-cpu.md).

| Option | Agents | King's check | Unsealing, five members | Job size |
|---|---|---|---|---|
| One signature for each input, verified by the king | 104 | 212 | 60 | 5,368 B |
| The same with `ed25519-dalek`'s `verify_batch` (timed alone, not integrated) | 104 | 126, and 25 to parse the keys | 60 | 5,368 B |
| **A MAC of the whole input for each worker** | 34 | none | 34 | 5,800 B |

[protocol-sealing.md](protocol-sealing.md) had ruled out symmetric authentication. That was a wrong generalization: it considered
only a tag on each member's *own* share.

The MACs and the new layout were one commit (8d8eab9), so their gains were not timed apart. The king's 212 is all the MACs'. The
26 in unsealing is all the layout's, which also pays for the added hashing. The layout has fixed-width fields: a sealer fills one
buffer and looks keys up by group, and a member slices out its part, computes the header's binding twice rather than six times,
and allocates nothing for an input.

## Why no property is lost

The sender key and a worker's sealing key agree on an encryption key and a MAC key. Only that bank's agent and that worker's
operator know them. Each MAC covers the job's header, the input's kind and every byte of the input except the MACs.

1. A member contributes no share, not even to the consistency check, before it has verified its MAC of every input.
2. Every opening needs three members, and all members get the same bytes from the ledger.
3. Two operators hold at most two members' keys. So one of any three members has a MAC that they cannot forge, and it covers all
   five ciphertexts and the nonce.

So whatever a group evaluates is what the bank sealed. Before, this rested on the king alone; now every member checks. Three
operators can forge an input, but they can already sign any receipt.

| Case | Before | Now |
|---|---|---|
| A ciphertext is replaced under its member's key | The king rejects: `input_invalid` | Each other member decrypts its own share, finds its MAC wrong and reports `Invalid`: `input_invalid` |
| Only one member's MAC is altered | | That member reports `Invalid`; if it is down, the others evaluate the true input. A submitter could already cause this with a wrong mask share. |
| The input was sealed to a replaced worker | `Unreadable` there | The same, because decryption is tried before the MAC |
| The king's topology lacks the bank | Released as `Unsupported`, as a side effect of the signature check | The same, by an explicit check that now has a test |

The GCM tags could go, since the MAC covers the ciphertexts: 160 bytes less for each input. They stay because they tell a wrong key
from an altered input, and because encryption then remains one library call.

## The rest of the crate

The guess was that serde's byte-by-byte arrays, JSON and policy digests would matter. Timed alone, they do not:

| Step | µs |
|---|---|
| Encode or decode a whole job | 0.3 |
| Encode or decode a header | 0.1 |
| Build a receipt's signing input (JSON and base64), at three signers, the ledger and the agent | 1.8 |
| Derive a verdict key | 0.4 |
| Derive one mask and its commitment: six in sealing, one for each job document | 1.9 |

Inputs and signatures are `Bytes`, which postcard copies whole. A policy's digest is computed once, when it loads, and its block
count is a closed formula. These steps were left as they are.
