# Threshold signatures: FROST, and how a group gets its key

## Problem

Three of five workers must sign each result, without a dealer, and a bank must be able to verify the receipt with a stock JOSE
library. One job has about 15 CPU-ms in all.

## Options

| Option | Cost per job | Verdict |
|---|---|---|
| FROST(Ed25519), RFC 9591, `frost-ed25519` | 2.0 ms, below | Chosen. The result is a plain Ed25519 signature. |
| Threshold BLS | 1,376 µs to verify alone (an earlier spike, not repeated) | One round and no nonces, but JOSE has no such algorithm. |
| Three ordinary Ed25519 signatures | About 0.2 ms, estimated from the 54 µs verification | Not one group key: receipts would name members, and replacing a worker would change the key set. |
| ROAST around FROST | Not built | Its parallel sessions bound the delay from malicious signers. Workers are semi-honest, so a timeout and a new signer set suffice. |

`cargo run --release -p bulwark-signing --example job_cryptography`, on a machine that was also compiling:

| Step | µs | Times per job |
|---|---|---|
| Generate nonces | 105 | 3 |
| Decode three commitments | 310 | |
| Decode the two other commitments | 211 | 3 |
| Sign (537 for nonces, decoding and signing together) | 221 | 3 |
| Aggregate, with its built-in verification | 329 | 1 |

Decoding is as costly as signing, because the library checks each point's order with a full scalar multiplication. Commitments
therefore travel as bytes, a relay never decodes them, a signer reuses its own, and the aggregator signs and aggregates from one
decoded session. That is 6 decoded commitments per job instead of 12 (three for each signer and three for the aggregator): 0.6 ms.

Not done: a custom ciphersuite with a precomputed base point table and cofactor clearing instead of the order check. It might
halve the rest, but it replaces reviewed cryptographic code with ours to gain under a tenth of a job. (Later done without a custom
ciphersuite: see [signing-cpu.md](signing-cpu.md).)

## Key generation: the ledger decides

All five must hold shares of the same key before anyone uses it, and any of them can crash at any step.

- First idea: each member overwrites its key file in every session. It fails on this trace: session 1 completes, member 0's
  registration is delayed, member 0 loses its disk and starts session 2, the others overwrite their shares, and then the first
  registration commits. The registered key has no shares left.
- Chosen: members keep their last 16 shares until they learn the registered key. Member 0 stores its share last, so a key on its
  disk is always safe to register again.
- Restarting a session on any lost message would rarely finish on a lossy link: a session has 44 messages, so at 20% loss it
  succeeds once in 18,000. Members resend their whole state instead; the tests pass at 20% loss with restarts.

Repair uses the library's repairable threshold scheme with three random helpers per attempt, and checks the result against the
member's registered verifying share. It does not refresh shares; the threat model states the consequence.

The first repair protocol let a helper's delta start a session at another helper, to tolerate reordering. Its unit tests passed,
but about 6% of the simulator's seeds ran out of memory: with any delay above the 250 ms retry interval, two sessions overlapped
and restarted each other, each restart sending two more deltas. Now only the target's request starts a session, and an early
delta waits for it.
