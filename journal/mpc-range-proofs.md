# Range checks of positions

## The problem

Each contributor cost six sign-test blocks. With 60 contributors a3fc69a consumed 108,735 triples and sent 6.76 MB per job (measured), against
2.9 MB for the policy itself. The target was 4.1 MB, which leaves **about 19 kB per bank**, with exact checks, no further hop and no slower small checks.

What a byte costs decided everything. A sealed position is sent 11 times: to the submitter, the leader and four followers, then to the coordinator and
four members. An opened value is sent 6 times (48 B), a product in stock costs 46 B, and a block 9.5 kB with its openings. So one field element in an
envelope with two candidates costs as much as four products.

## Options

Counts for each bank, not measurements, except the first and the last row.

| Option | kB per bank | Why not |
|---|---|---|
| Six sign tests | 65 (measured) | |
| One block for each amount, as a two-sided test | 37 | Over |
| Sign tests on the totals only | 8 | One bank cancels another's debt, and validity is an oracle |
| Digits as ordinary Shamir shares (three explicit shares each), with preprocessed powers | 34 for octal | The envelope's copies |
| Base-4 digits as corrections, preprocessed powers, seeds **registered** in the ledger (the proposal) | 19 with both candidates' corrections in every copy | Needs a second kind of stock in generation, offers and leases, and a seed registry in the ledger. It did not fit the time. |
| The same, with the seeds in each envelope | 30 | Over |
| The bank sends 102 masked bits, and workers convert them with the mask bits of existing blocks. Any bits are valid, so there is no proof. | 23 to 27 | A block has only 61 bits for 8.5 kB. With a stock of plain bits it would be about 17. |
| Fully linear proof, challenges hashed into the base field | 2 fewer than the last row | 2^58 hashes forge one, offline |
| The same, with the point from the ledger's challenge | 2 fewer | A second lease of the job would open the same line at a second point, and reveal the digits |
| **Fully linear proof, challenges hashed into the field of order p²** | **17** | Chosen: no new stock, no ledger state, no round |

Two parallel repetitions in the base field are no substitute for the extension: the bank grinds the weight of one and the point of the other separately.

The radix trades digits against coefficients. The envelope has `digits + 2 · radix` elements: 59 for base 4, 52 for base 8 and 11, 51 for base 9 and 59 for base 16.
Bases 9 and 11 open fewer values and would save 25 to 35 kB per job, but need irregular weights to end exactly at 2^34 - 1. Octal needs none.

Ten seeds take 20 explicit copies, 320 B for each candidate, since one member of each set can derive its copy from its key.

## What each change gained

Bytes per job with 60 contributors, from `bulwark bench --groups 2 --trace`, 715 jobs at 50 jobs/s on a loaded host.

| Step | MB | |
|---|---|---|
| a3fc69a | 6.76 | Measured |
| Proofs, with whole envelopes in leases | 4.40 | Counted from the next row |
| The ledger replaces the other candidate's section by a digest | 4.16 and 4.18 | Measured |
| The king does the same with other members' records (73 kB), and corrections take 61 bits (19 kB) | 3.99 | Measured. The host was less loaded in this run, with fewer round timeouts, which probably explains the rest. |

## Against a3fc69a

`bulwark bench --groups 4 --trace`, 7 s at 150 jobs/s, on an otherwise idle 32-core EPYC; release builds without LTO, alternately, three runs each. Every job
was on time with the right verdict. The new side is 7748bc7, which has all other changes since a3fc69a too, and does not batch contribution requests.

| Per job | 60 banks, a3fc69a | 60 banks, new | 2 to 8, a3fc69a | 2 to 8, new |
|---|---|---|---|---|
| MB | 6.77, 6.75, 6.76 | 4.04, 4.04, 4.03 | 3.17, 3.20, 3.19 | 3.03, 3.03, 3.04 |
| Workers' CPU-ms | 32.3, 31.3, 28.3 | 22.3, 21.7, 20.1 | 16.5, 16.4, 15.4 | 16.7, 16.2, 15.0 |
| Agents' CPU-ms | 27.5, 23.3, 20.9 | 28.8, 27.4, 25.8 | 6.5, 6.5, 5.9 | 7.9, 7.7, 6.9 |
| Ledger's CPU-ms | 7.7, 6.8, 5.7 | 8.3, 7.5, 6.9 | 4.9, 4.9, 4.3 | 5.8, 5.6, 4.9 |
| All CPU-ms | 67.5, 61.4, 54.9 | 59.4, 56.5, 52.8 | 27.9, 27.9, 25.6 | 30.4, 29.4, 26.8 |
| p50, ms | 45, 41, 34 | 38, 32, 29 | 24.6, 25.0, 23.3 | 25.3, 24.8, 22.3 |
| p99, ms | 259, 153, 136 | 148, 136, 134 | 79, 79, 78 | 73, 76, 73 |

The bytes meet the target. **The CPU does not**: 92% of a3fc69a's, against 50%. Sixty banks cost the workers 5.5 ms more than a small check, down from 14.8.
Small checks have the same latency and workers' CPU, but 5% more CPU in all, in the agents and the ledger; I did not separate this change's part of that.

The proofs move work to the banks and bytes to the ledger. On a loaded host, sealing a position takes 33 µs (about 6 before) and unsealing 6 µs at each member, so 2.0 and 1.8 ms
for a job of 60. The profile is flat: BLAKE3 35%, field arithmetic 33%, SHA-256 14%. The ledger replicates 105 kB for such a job, instead of about 40.

**Worse runs.** On a shared host at a load average of 55 to 107, the same rate with 60 banks overloaded both builds, and the new one more: 445, 91 and 132 of
1,139 jobs on time, against 928, 827 and 767. Small checks had a higher p50 there too (486, 826 and 580 ms, against 314, 191 and 361). That build had no LTO, and
a3fc69a's did. I did not find the cause; larger log entries are a candidate.

## What failed

A member's form of a lease is useless to any other member. A change that landed a minute before this one let a claimant forward the leases that it held, and
together they signed `input_invalid` for honest jobs. The simulator's lease checker caught it at seed 0, and that change was reverted (7748bc7).

## Wrong guesses

- I expected trimming at the ledger to suffice, from a count of 4.10 MB. Heartbeats, framing and replays after timeouts were not in the count.
- I first meant to open each bank's `G(r)`, as Prio does. That tells the workers which bank's position is unusable, and so that this bank knows the
  borrower. The errors now stay shared and join the blinded validity test.
- Without the contributors' sign tests a default check has 301 blocks, or 49,665 triples, and version 1 of the policy cannot gain scenarios. Six sign tests
  now bound the three totals. **Valid proofs imply those bounds**, so they are there mainly to keep the workload at 307 blocks. The alternative, sign
  tests for the first contributor only, needs two position formats, and a bank does not know its index before the missing banks are known.

## What security against cheating workers must add

The inputs do not change only once. The proposal's objection to hashed weights stands: a member of the quorum can shift a colluding bank's digits after it
knows `γ`, and solve for a zero error. With one honest member in the quorum, no proof that the bank makes in advance avoids that. The seeds, digits,
corrections, three forms and MACs can stay. The work is:

1. Import the 36 digits into authenticated stock (open `d - ρ`), and check `P(d) = 0` from preprocessed powers of `ρ`, with coefficients drawn after the import.
   Octal needs 7 products for each digit, 12 kB per bank; base 4 needs 51 digits and 7 kB, and is a constant in `range_proof.rs` plus the digit polynomial.
   Step 6 of `docs/internals/inputs.md` stays. The 16 coefficients and the 72 openings go, which saves 5.5 kB per bank; base 4 adds 15 corrections.
2. Add the manipulation-detection tag, one correction for each attempt, with its key from the unused sharings. Without it a shifted digit of an honest bank
   leaks through validity, as a shifted share does today.
3. The records' digest in the member form is the king's word. That is harmless once nothing is hashed from it, and a member's own record is under its MAC.
4. Expect about 4.4 MB with 60 banks in base 4. Registering the seeds would take off 0.25 MB. Compare the masked bits of the table above, which need no check
   on the digits at all.
