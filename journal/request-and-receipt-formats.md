# One revision of the request and the receipt

**Problem.** Batches, holds, joint checks and payoffs each change what a check is. Banks verify receipts with their own code, so each change of the receipt costs 60 integrations.
This entry settled all of them at once, on paper. The last section has what building it changed.

**Rule.** A verifier that follows the documents of 1ae7cd0 still accepts every receipt of a request without new fields, and never accepts a request that omits a field which changed the verdict.

## Batches change no receipt

`candidates` is the one group, and `attempt` is the row's. The mask's nonce goes into the derivation of `verdict_key`, not into the mask's formula: the ledger stores it beside the signature, and the agent derives the key
of the issued result. A nonce in the formula would need `version` 2. `request_key` has no nonce, so `borrower_commitment` is the same in every attempt.

Six rounds need no new version either. The last sign test ends in a public bit `e`. The members can open the verdict for both values of `e` in the same round, under two masks with different nonces, and sign the one that `e` selects.

## Revision 3

| Request | In the batch | In the receipt |
|---|---|---|
| `co_borrower_ids`: up to three more IDs, with distinct keys | The plaintext of `EncryptedBorrower` is the salt and a list of IDs. A row still has one position for each bank. | `borrower_commitment` hashes the salt and the IDs in the request's order, joined by the byte `0xff`, which no UTF-8 text has |
| `application.payoff_balance_cents`, `payoff_monthly_payment_cents`, `payoff_variable_rate_cents` | An application has four amounts, or seven if a payoff is not zero. Its length tells the workers which. | `application_commitment` then covers seven shares for each member, with coefficient blocks 6 to 12 |
| `hold`: `id` and `ttl_seconds` | Only in `EncryptedRequest`. The submitter's bank finds a row's own claim by its job ID. | `options_commitment`. The borrower's salt has the label `bulwark v3 borrower salt`, followed by the hold's ID, since a check excludes its own hold. |
| `priority`, `callback` | In `CheckSubmission`, for the leader alone | `options_commitment` |
| A policy's `position_grid` | Each bank rounds before it seals | `policy_digest` |

`options_commitment` is the HMAC-SHA256 under `request_key` of `bulwark v3 options`, a byte for `priority`, a byte for `callback`, `ttl_seconds` (4 bytes, big-endian; 0 without a hold) and the hold's ID.
Every receipt of revision 3 has it, so it does not show a hold. It travels in `ApplicationFacts`, which contributors do not get. `request_digest` covers each new field only if it is present, so a retry across the upgrade still matches.

A separate `payoff_commitment` in every receipt would hide refinancing from the workers. But an older verifier ignores new members, and would accept the request without its payoff. The same holds for co-borrowers.

From [the review](batch-review-privacy.md): contributors refuse invalid UTF-8 and repeated keys in the list of IDs. A verifier of revision 3 refuses unknown members of a request. A claim whose job was not admitted is released
only once committed ledger time has passed its deadline, since a delayed copy of a refused submission can still be admitted. A refusal's `Retry-After` is encrypted for the submitter, or the leader could link two jobs by it.

`EncryptedRequest` starts with a version, since the ledger stores it. Holds have [their own entry](holds.md).

## What building it changed

**A payoff does not change an application's length.** Two lengths would have needed a list of shapes in each input, two circuits for each policy, and a flag that the leader sees. Instead every application has seven shares and three entries.
Without a payoff the three shares are zero, and a digest omits exactly such shares. That needs no flag: three members that match digests of four shares hold zeros, so the payoff is zero.

| Option | Who learns of a refinance | Verifier of 1ae7cd0, given the request without its payoff | Bytes |
|---|---|---|---|
| Two lengths | Members, and anyone who sees an input's length | Refuses | +402 for a refinance |
| **One length, zero shares omitted from the digest** | Members | Refuses | +402 for every check: 2% of the 19 kB of inputs for 60 banks |
| `payoff_commitment`, and another label for the borrower's salt | Nobody | Refuses only if the submitter's agent is honest | +402 and a further sharing |

The second entry had a spare value. It now proves `payoff_balance_cents - payoff_variable_rate_cents`, so the circuit enforces that bound at no cost.

**Why the new loan must pass alone.** Clamping `max(0, debt - payoff)` takes a sign test and a product before the first round: four more rounds. For one limit `L`, `new + max(0, debt - payoff) <= L` holds exactly if `new + debt - payoff <= L` and `new <= L`.
The second condition has only the desk's own amounts, so the agent and the verifiers test it in plaintext. `random_refinances_match_the_plaintext_and_an_excess_offsets_no_new_loan` checks that equivalence for `dti_ok` and `exposure_ok`.
It does not hold for `stress_ok`, which mixes two totals: an overstated payment can offset variable-rate debt. An overstated income can do the same, and both are in the receipt.

**A verifier needs the policy for that.** A receipt has only its digest. Built-in rules would cover one policy, and rules in each job document would add 12 kB to it. So a request with a payoff verifies only with the policy's file, which `GET /v1/policies` now returns.

**The hold's ID shares the padded list of the applicants' IDs.** A field of its own would add 128 bytes to every request in the log. `EncryptedRequest` grew from 573 to 603 bytes, and the IDs of a check have 512 bytes together.

**The released verifier.** The binary of 1ae7cd0 accepts each valid [test vector](../clients/test-vectors/receipts.json) whose request has no new member, and refuses those from which a co-borrower, a payoff or a hold was removed.

**The header's encoding.** `options_commitment` is in `JobSubject`, so the wire encoding of a header changed. Inputs that 1ae7cd0 sealed are bound to the former one, which `encode_as_released` keeps.
