# The public-key operations of one job

## Problem

Public-key cryptography took 1.6 to 2.1 of a job's 15 CPU-ms in the workers, and more on a saturated host.

All figures are microseconds on a shared AMD EPYC VM. `cargo run --release -p bulwark-signing --example job_cryptography` ran
alternately for each version, 12 times each. The host's other load moves every figure by up to 50%, so cells give the fastest run
and the median.

| Step | Where | Count | Before | After |
|---|---|---|---|---|
| Nonces, session and signature share | Signers | 3 | 369 / 482 | 144 / 195 |
| Aggregate and verify | King | 1 | 224 / 311 | 39 / 53 |
| Verify six input signatures | King | 1 | 212 / 297 | none |
| Unseal six inputs | Members | 5 | 12 / 15 | 7 / 8 |
| **Workers** | | | **1,604 / 2,125** | **506 / 677** |
| Seal six inputs | Agents | 1 | 104 / 141 | 34 / 44 |
| Verify the result | Ledger leader | 1 | 34 / 46 | 35 / 47 |

The input signatures are the subject of [protocol-input-macs.md](protocol-input-macs.md). Once for each pair of a sender key and
a worker, the worker also verifies a certificate and both sides run X25519: about 60 µs at the worker. With 60 banks and 400
workers that is 1.4 s after a cold start, and about 2 µs per job afterwards.

In a real run (`bulwark bench --groups 8 --rate 300 --duration 15` under `perf record`, on a loaded host, one run), the symbols of
FROST and its curve arithmetic took 0.76 ms per job, without the verification of the result. Caches are cold there.

## Where a signature's time went

Each operation by itself, fastest of 18 runs. The last column is what the change alone gains, computed from the counts.

| Operation | Count | In `frost-ed25519` | Now | Gain per job |
|---|---|---|---|---|
| Subgroup test of a peer's point | 12 | 33: a scalar multiplication | 0.4: three doublings | 390 |
| Group commitment, at a signer | 3 | 75: generic code, which doubles by adding | 42: `curve25519-dalek`'s AVX2 Straus | 100 |
| Nonce times base point | 6 | 33: `generator() * nonce` ignores the table | 12: `mul_base` | 125 |
| Binding factors and group commitment again, in `aggregate` | 1 | 108 | 0: the king's session has them | 108 |
| Verification in `aggregate` | 1 | 109: three constant-time multiplications, one by the cofactor constant 1 | 35: AWS-LC | 74 |
| Lagrange coefficient | 3 | 13: a scalar inversion | 0: six are computed when the key loads | 39 |

The `internals` feature of `frost-core` exposes the steps, so the stock ciphersuite stays. Nonce derivation, the binding factors'
inputs, the challenge and the Lagrange coefficients are the library's. Ours are two sums: the group commitment and the share. A
test compares commitments, shares and signatures with the library's, byte for byte, and another reproduces a receipt of 0.1.0 from
that release's key files. A failed aggregation still calls the library, which names the signer at fault.

## The subgroup test

| Option | Per job | Verdict |
|---|---|---|
| The library's test | 400 | |
| The same in variable time | 340 | Little gain |
| Test only the group commitment | 85 to 100 | Needs a new argument, since torsion components can cancel |
| No test | 0 | Probably safe, as no secret multiplies a peer's point. But RFC 9591 requires the test, and FROST's resistance to two deviating signers is worth keeping even with semi-honest workers. |
| **Send each point divided by 8; the receiver multiplies by 8** | 7 | Chosen |

The curve's group is the product of the prime-order subgroup and a group of order 8. So 8P lies in the subgroup for every curve
point P, and it is the identity exactly if P has small order; the library refuses the identity when it hashes the commitments. The
set of commitments that a signer accepts is thus exactly the RFC's. The eight encodings of one commitment give the same hashes and
the same share, since only the multiplied point is hashed. The sender divides the scalar, not the point, which is free. The price
is wire version 2, and one upgrade with a full stop.

## The floor, and what was left

With these libraries on AVX2, a signer needs two base point multiplications (25), four decompressions (17), one three-point
multiplication (42), three field inversions (12) and hashing (6): 102. Three signers, one verification and unsealing make 375.
We are at 506. The difference is mostly field inversions: the library compresses each point separately, and the group key twice.

| Option | Signer | Workers per job | Verdict |
|---|---|---|---|
| **The library's hash inputs** | 144 / 195 | 506 / 677 | Chosen |
| Our own hash inputs, with the batch compression of `curve25519-dalek` 5 (commit 31832fc) | 114 / 151 | 409 / 539 | It gains under 1% of a job, and makes the transcript encoding, on which FROST's security rests, our code |
| The same with `--cfg curve25519_dalek_backend="avx512"` | 95 / 123 | 355 / 455 | The backend is selected at run time, so the binary stays portable. But it needs the row above and a compiler flag in every build, and version 5.1.0 had just fixed invalid points in it. |

Not built, or no gain:

- Larger base point tables. Radix 32 took 12.2 against 12.3, and radix 64 took 13.8: a constant-time lookup reads the whole row.
- A custom `Ciphersuite` whose elements cache their encodings. It can gain no more than the second row above, for more code.
- Letting the king send the group commitment, to save two signers their multiplication. A signer that takes it on trust lets the
  king choose the challenge, which is the forgery that binding factors exist to prevent.
- Dropping one of the result's two verifications (35 each). The king's turns a wrong share into an immediate new attempt, and
  the ledger's is what P5 rests on.
- A faster verification at the ledger. `ed25519-dalek` took 37 with a parsed key, and a precomputed table for the group key 31
  before hashing and compression. AWS-LC takes 35 with parsing.

## A trap in measuring

Two byte-identical copies of one benchmark binary verified a signature in 34 to 46 µs and in 68 to 92 µs, each reproducibly and on
any core tried. Only AWS-LC's verification was affected. We suspect the physical placement of the code pages, and did not confirm
it. The slow copy would have overstated the gain by 200 µs, so the table uses the fast one.

## Review

The composition was model-reviewed by a model that did not write it, with no finding.

- Signing takes the nonces by value, and a member removes them from its session before it builds the signing session. So a
  failure consumes them too. They come from a generator seeded at each start, hashed with the key share.
- The binding factors cover the group key, the message and every multiplied commitment. One map orders both the factors and the
  points. A signer refuses a list that lacks its own commitment or does not have three distinct members.
- The eight encodings of a commitment cannot get a second share from one pair of nonces: the first use consumes the pair.
- Only public values enter the variable-time multiplication.
