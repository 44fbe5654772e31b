# Review of range proofs, incomplete checks, guests' rings and adopted leases

Model-reviewed, by a model that wrote none of the code, at 65f468e and 7748bc7. It searched for counterexamples to privacy, soundness and P11.
It is mostly reading: what was run is named below, and nothing ran on a cluster of real processes.

## Faults found

| Fault | Evidence | Result |
|---|---|---|
| **A signed `input_invalid` for an honest job.** In 2bf5fb1 a claimant led the leases of its own sessions. Since e12934a those hold only that member's record. Members that had missed the dead king's `Start` could not read them, and three such members reject a job. | `new_coordinator_finishes_a_lease_that_only_some_members_have_received` fails with the worker of 65f468e, and passes after the revert | Reverted in 7748bc7. Now only `Start` carries a member form, and no session's lease is sent on. |
| The threat model said that a submitter cannot invent an outage. It can cause one: it may have 16,384 calls open at a bank, retries cost nothing, and all submitters share 16 PostgreSQL connections. Queueing raises the bank's reported delay, and after 1.5 s gives a signed `source_unavailable`. | Reading only | Documented, **not fixed**. Such a check is still never approved, but the submitter chooses when to compare verdicts without a bank. It needs a fair share of lookups for each submitter, and a delay that excludes a submitter's own queue. |
| The bound of 2^-115 for each hash left out that a bank can deal different digits to the ten sets of three members | 350 / p² | 2^-113 |
| The generation tests covered three of the 16 sets of light seats, and the test of stream reuse only the empty one | | Both cover all 16, and pass |

Each of the first two commits was right alone. A second attempt at adopted leases must send no positions to other members, must not let them
cache an abstention for it, and must replace the lease when the poll arrives. No triple, mask or nonce could serve two values in 2bf5fb1: those
guards are in the member's session, which it left unchanged.

## Range proofs: no counterexample

| Question | Answer |
|---|---|
| Are the challenges fixed after the input? | The weight hashes the header, sender key, nonce, all five records and the digits' corrections, which fix every member's digits and slopes. The point also hashes the coefficients. The errors' coefficients come from the random seed of the log entry that grants the lease, so an earlier lease's challenge predicts nothing. |
| Five, four or three members? | The consistency check covers the amounts, the masked digits and the claim. With three members any shares define one set of digits, and the proof applies to those. Another member joins only on the same polynomial. |
| Two candidates, or a retry? | Each section has its own seeds and proof. A bank can give the candidates different amounts, but both are checked. |
| Several leases? | The point depends only on the envelope, so each lease opens the same masked digits. Consistency and validity take fresh masks. |
| A second point for an honest bank's digits? | It needs other corrections or records, which break the MACs of the three honest members |
| Is validity an oracle? | A nonzero error makes the tested sum uniform, whatever the sign tests of the totals give. With zero errors those tests pass. |

The ledger does not require the whole form. In a submitted member form the record is not hashed into the weight, which the soundness argument
assumes. But three members must then accept one record's 32-bit key check and one 128-bit MAC under different keys, which is infeasible.

These changes to the production code kept honest proofs valid, and each failed a rank test:

| Change | Failing test |
|---|---|
| One coordinate of one slope is zero | `no_pair_of_members_or_guests_learns_an_input_or_the_verdict` |
| Two digits share a slope | The same |
| One digit has no mask | `fresh_masks_span_the_effect_of_the_amounts_on_the_corrections` |

The rank tests start from the seeds. That the pads hide the tenth seed rests on the argument and on the sealing tests.

A default job consumes 307 blocks, or 50,655 triples, with one contributor. **990 of them are six sign tests that valid proofs make redundant**; without
them it has 49,665. The workload must not shrink when a part gets cheaper, so the next version of the default policy should add three.

## Incomplete checks: no counterexample to P11

| Attempt | Why it fails |
|---|---|
| An approval with a missing bank | Each member adds 8 to a mask share that it has checked against the signed commitment. The Rust and Python verifiers of a3fc69a refuse a value above 7, and the new ones approve only 7. |
| Dropping a bank without naming it | Positions are bound to the asked banks, and the ledger compares those with its topology |
| Two missing sets for one unit | The ledger saves one job for each ID, and the application is bound to the final header. A bank refunds only if no leased job names it as a contributor. |
| A statement from another job | It signs the whole requested header |
| A statement for an exhausted budget | The budget is checked before the lookup, and a refusal takes precedence over an audit error |

A submitter that waits until its deadline is near lowers the ledger's threshold to 250 ms. The threat model says so.

## Guests' rings: no counterexample

A ring is a permutation of the four other seats, and the argument uses no property of the order. Every seat derives it from the same plan, which has two
guests at most. Streams are named by batch and gate, so a king's more frequent turns repeat none.
