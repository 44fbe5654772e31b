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

## Review

The change was model-reviewed by a model that did not write it. It found no way for two operators, one of them the submitter, to
have an input evaluated that its bank did not seal, so the MACs stay.

| Attempt | Why it fails |
|---|---|
| Replay in another job, or under other candidates, contributors, policy or deadline | The whole header is in every tag and MAC |
| Use one bank's input as another's, or certify another bank's sender key as one's own | The bank's ID is in the key derivation |
| Use a bank's application as its position | The kinds have different bindings |
| Combine ciphertexts of two contributions to one header, which a free retry provides | The MAC covers the nonce and all ciphertexts |
| Drop a contribution | The header fixes their number |
| Repeat a key and nonce | Each worker has its own key, repeated candidates are refused, and a key seals at most 2^16 random nonces |
| Use failures as an oracle | No check depends on a value that the submitter does not know, and only the true input is ever evaluated |
| Alter the body so that the job neither fails nor runs | Every member is then `Invalid` or `Unreadable`; among three, one is `Invalid` or all are `Unreadable`, and both reject |

"No property is lost" above overstates it in two ways. A temporary key with its certificate now suffices to forge the bank's
inputs, where it took the signing key; and so do the sealing keys of three members. Neither helps an attacker: the first shares a
process with the root secret, and the second already reads every input. The review also found an older limit that was not
documented: nothing binds the borrower ID that a contributor receives to the request digest. The threat model now states it.

The tests that flipped a bit of the signature now flip one of a ciphertext. They are as strict: with the MAC comparison disabled
(`tests/mutations/unchecked-input-mac.patch`), one member cannot read its share, the other four succeed, and both the worker's test
and the simulator fail. But that relies on the middle byte lying in a ciphertext, and no worker test had only three members up,
when the MACs are the only defense. Two new tests alter every field of a contribution, with five members and with three.

The upgrade was run on a `bulwark up` cluster of 0.1.0 with two groups, which had four finished jobs in its snapshot and terminal
store, two only in its log, and one queued job. Afterwards the six job documents, their repeated submissions and the JWKS were
byte-identical, 0.1.0 verified a new receipt, and the query budget had kept its count. The queued job ended as `input_invalid`, or
as expired when the restart came after its deadline, and was refunded.
