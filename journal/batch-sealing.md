# Sealing and evaluating a batch

**Problem.** For a single job of 60 banks, a bank took 12 to 14 µs to seal 964 bytes. Each of three members took 420 to 530 µs, half of it to unseal, and sent 126 kB. The circuit had 79 wires for each
contributor. Nonces, seeds, hashes and MACs were most of that, and need not grow with the rows.

## Design

| Question | Choice | Instead of |
|---|---|---|
| The circuit | One for each policy, with 15 inputs. A member adds the positions, and the proofs' errors join the validity from outside. | One for each number of contributors |
| The unit of evaluation | One evaluator for each row. Its 291 sign tests already fill the vectors. | One for the lease, in which no row could wait alone |
| The digits' weights | An AES stream from the hash. A wrong digit passes it with 1 / p². | Powers of `γ`: a serial chain of products, and 2,368 / p² at 64 rows |
| The digits' order | By digit, then by row, padded to vectors of 8 | A lone position thus has 48 digits instead of 37, or 84 more bytes |
| Who opens the masked digits | One member for each input, which sends the others one element of K | All three |
| [Inconsistent records](batch-degree-proof.md) | A degree proof | A round |
| The borrower's ciphertext | No tag. The pad covers the ciphertext, and each bank checks the commitment anyway. | AES-GCM, which does not commit to its key |
| The version of a request's secret | The tag that the request digest already has | A field, which would show the ledger when a bank rotates |

**One checker is safe under new plans.** The masked digits and the checker's result depend on the input alone, so another checker opens the same values. A member that has the result sends it in place of
its shares. The digits travel with round 0 and the result with round 1, and round 4 is the first to need it, so there is no further message or hop.

## Method

The example `sealing_cost`: 60 banks, the default policy, blocks from a pool as large as a worker's, and every verdict checked. It includes the encoding of messages, and no signing or transport. Builds had no LTO and no overflow checks.

The host was a shared Zen 5 at a load average of 15 to 110, where one binary's times moved by 30% between runs, and hid every gain. So variants ran *at the same time on one core*, timed by thread CPU time,
on each of four cores; figures are the medians. Steps that a change did not touch then agreed within about 3%, and a bank's time within 0.3 µs, with some worse outliers. Compare only within a row.
*AVX2* limits the field kernels and turns off the VAES kernel. The `aes` crate and the hashes still use this processor's instructions, so an older processor is slower.

## Result

Three runs of 29193722, alternating with the single job's code, in µs for each row:

| | Single job | 1 row | 4 | 24 | 64 |
|---|---|---|---|---|---|
| A bank seals a position | 12.7 to 15.6 | 4.6 to 4.8 | 1.8 to 2.1 | 1.2 to 1.5 | 1.0 to 1.2 |
| Its bytes | 964 | 581 | 344 | 291 | 285 |
| A member hashes and unseals | 236 to 293 | 166 to 178 | 68 to 78 | 40 to 47 | 35 to 41 |
| A member, in all | 466 to 577 | 284 to 309 | 159 to 192 | 137 to 172 | 142 to 176 |
| kB that it sends | 126 | 89 | 82 | 81 | 81 |
| With AVX2, a bank takes more by | | 24% | 45% | 33% | 74% |
| And a member | | 19% | 21% | 22% | 22% |

A bank decrypts a borrower in 0.8 to 2.1 µs. The submitter takes 10 to 23 µs to encrypt one for 60 banks, and 13 to 23 to seal a lone application.

## Each change's own gain

µs saved for 1 / 4 / 24 / 64 rows, each against the build before it. The first row compares the final build with one in which all three members open the digits.

| Change | At | With AVX-512 | With AVX2 |
|---|---|---|---|
| One checker for each input; also 60 kB less for a lone row, and 47 at 24 | Member | 69 / 36 / 26 / 28 | 72 / 49 / 47 / 44 |
| One coefficient of `G` in each pass (990d74ad) | Bank | 2.7 / 2.4 / 2.3 / 1.9 | 14 / 4.4 / 1.3 / 1.6 |
| The digit's polynomial inlined (f7fba8a7) | Member | 29 / 20 / 21 / 28 | 16 / 20 / 18 / 17 |
| The 61-bit codec on vectors (922ab65d) | Member | 41 / 29 / 26 / 22 | 36 / 52 / 26 / 29 |
| Lagrange bases computed once (33789176) | Member | 11 / 2 / -1 / 1 | 20 / 2 / 5 / 6 |
| A chunk's comparison by selection, not lookup (f0d1f32e) | Member | 21 / 17 / 15 / 12 | 15 / 22 / 16 / 25 |
| SHA-256 in place of BLAKE3 (75388c32) | Member | 58 / 31 / 5 / -5 | 53 / 26 / 5 / -10 |
| | Bank | 1.2 / 0.5 / 0 / 0 | 1.1 / 0.6 / 0 / 0 |
| Seeds expanded in one VAES and IFMA kernel (a7f698f7) | Member | 32 / 7 / 8 / 4 | Not used |
| | Bank | 1.1 / 0.3 / 0.2 / 0.1 | Not used |
| A sign test's factor in one pass (dc7eb207) | Member | 12 / 13 / 9 / 11 | 11 / 7 / 15 / 9 |

SHA-256 is a trade-off. BLAKE3 wins from about 16 kB, where it has a whole vector of chunks, but small batches are the usual ones and the most costly for each row. On a processor without SHA instructions
SHA-256 should lose at every size; I could not measure one.

## Roofline

Counted for each row at 24 rows, with 44 GB/s of AES, 2 GB/s of SHA-256, 15 GB/s from memory, and 7.3 field products in a nanosecond.

| µs | AES | SHA-256 | Products | Blocks from memory | Floor | Best run |
|---|---|---|---|---|---|---|
| Bank | 9.5 kB: 0.22 | 0.4 kB: 0.20 | 1,100: 0.15 | | 0.57 | 1.2 |
| Member | 332 kB: 7.5 | 19 kB: 9.5 | 69,000: 9.4 | 415 kB: 28 | 54 | 127 |

So both are at a little over twice the floor. In a profile, the largest item is the loop that reads the blocks. Zeroing, copying and allocating take about a tenth, and the rest is flat. A lone check pays 2.7 µs for each of its 61 inputs, half of it
in 25 serial blocks of hashes. I stopped there: three members now take 0.4 ms of a check at 24 rows, and reaching the floor would save 0.2 ms, where generating its triples takes several.

## What failed, and wrong guesses

| Attempt | Result |
|---|---|
| A digit's polynomial by three squarings: 10 base products instead of 20 (f7fba8a7) | I credited it with that commit's gain. Against the plain product, inlined too, it saved 3 / 2 / 2 / -1 µs, so it is removed. The first version had passed the polynomial as a function value, whose shim was not inlined, and so was scalar. |
| Seeds from one block of SHA-256 (c8514ab2) | 9 µs of 391 for a lone check, and 3 of 236 at 24 rows. I had expected 30. Not worth a second derivation. |
| Prefetch instructions for the factors' columns (5c4eb401) | Nothing |
| All eight coefficients in one loop, to keep the products in registers | The compiler did not vectorize it |
| Expecting the VAES kernel to matter for large batches | The `aes` crate is already near its peak there. The kernel's gain is in lone checks. |

## Constant time

Sealing 24 positions took the same median time, within 0.2%, for zeros, random amounts, unusable rows and a random mixture, under each of four instruction sets (about 4,000 interleaved timings of each).
That is a measurement of one build, and no test enforces it.
