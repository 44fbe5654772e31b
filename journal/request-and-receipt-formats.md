# One revision of the request and the receipt

**Problem.** Batches, holds, joint checks and payoffs each change what a check is. Banks verify receipts with their own code, so each change of the receipt costs 60 integrations.
This entry settles all of them at once, on paper. Only the batches' part is built.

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

`EncryptedRequest` starts with a version, since the ledger stores it. The journal's records of holds are in [their own entry](hold-formats.md).
