# Binding a receipt to its loan

## Problem

A receipt signed only a digest under a key of the submitter. So nobody could tell which borrower or amounts it was about, and a submitter
could send one contributor another ID and get a valid receipt without that bank's debt.

## The version

Both released verifiers refuse a `version` other than 1, and ignore unknown members of the payload, the document and the verdict.

| Option | Released verifiers |
|---|---|
| `version` 2 | Refuse every new receipt |
| Two receipts for each job | Work, at the cost of a second threshold signature |
| **`version` 1 with `revision` 2** | Work |

Checked on a running cluster: the released `bulwark verify`, the released Python client and the released four steps all accept a new receipt.
The released `bulwark submit` drops unknown members when it prints a document, so the new verifiers accept a document without `policy`,
`missing_contributors` and `complete`. An absent member reads as a complete check, and is refused if the receipt says otherwise.

## The borrower

The commitment is to the ID **as submitted**, not to its canonical form. A PostgreSQL source without a declared format looks up the
submitted spelling, so a canonical commitment would let a submitter send one bank a spelling that finds no debt.

## The application

| Option | Result |
|---|---|
| A salted hash of the amounts in the header | Nobody who sees shares can check it, so a dishonest submitter commits to one application and shares another |
| A hash inside the circuit | Needs a hash over this field and many more rounds; not tried |
| Digests of the shares, signed in the outcome like `mask_commitment` | Sound, but changes the workers' messages and the stored result, and leaves failures unbound |
| **Digests of all candidates' shares, in the header** | Sound. Only the unsealer changes, contributions are bound to it, and an auditor also sees if the two candidates got different applications. |

The polynomials derive from a key, so an auditor needs only that key and the request. Three signers each matched one of the five digests, and
three points fix the polynomial. The sealed application grows by 560 bytes with two candidates.

A trap: amounts that differ by p have the same shares, so a request with an income of p + 650,000 would verify. Both verifiers check the
ranges first, and both have a test for it.

## A second key

Deriving the salts from `verdict_key` would have saved a member. But a failed job has no `verdict_key`, and whoever is shown a verdict could
then enumerate borrower IDs. `request_key` is separate, and can be removed from a document.

## Live jobs of the released version

Their applications have no commitment, and three amounts. Evaluating them would need the former envelope and circuit to be kept for jobs that
live at most 60 s, across an upgrade that needs a full stop. Workers release them as unsupported instead, and they expire with a refund.

## A test that passed by rounding

`three_members_evaluate_only_an_unaltered_contribution` runs 33 jobs with two members dead, from a pool sized for 32. Whole batches had rounded
the pool up to 33.5 jobs; with two more blocks a job it was exactly 32, and the last job found no stock. Its pool now holds 33.
