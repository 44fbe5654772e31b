# Review of the batch protocol: privacy and right answers

A model-written review, on paper, worst first. "Gap" means that the text permits the sequence without requiring it.

## 1. A borrower envelope is not bound to its submitter (P6; gap)

No type carries or authenticates the agent's memory-only public key. `WrappedKey` has no nonce, tag or stated context.

1. Bank M hosts the leader, and reads S's envelope and commitment for a named check that excludes M.
2. M has exhausted its own budget for a guessed borrower X. It submits the copied envelope, public key and commitment as its own check.
3. `budget_exhausted` confirms X. Otherwise M gets a verdict about S's applicant.

The replica orders honestly throughout. A leader that invents rows in S's name can also count S's remaining units for X and forge audit lines. Today that needs S's TLS key.

**Change.** Add the public key, signed by its bank, to `BorrowerEnvelope` and `PositionRequest`. Contributors verify it against `row.submitter`. Derive each wrapping pad from the shared secret, both banks, the job ID and the ciphertext's hash. A constant pad would let M, which knows one row's key, decrypt all others. Authenticate the row's immutable fields as associated data.

## 2. The lease has no book claim (P11)

`book_claim` is only in `Vote`, so the state machine cannot check it in log order.

1. B votes from its old book.
2. `book switch` proposes the new book at index n.
3. Before n applies, the leader accepts the vote and proposes the lease at n+1.
4. The switch finds no earlier live job, and succeeds. The row is then approved from the replaced book.

**Change.** Add `book_claim` to `InputReference`. Applying a lease excludes rows that use an outdated claim, also when collecting again.

## 3. A release does not prove that nothing was opened (budget)

A member needs its own share and two received ones. It need not send anything.

1. The plan is A, B, C. A's `Commit` is delayed.
2. B and C send A their validity shares. A's operator can now reconstruct validity.
3. A and the standbys D and E truthfully give up without having sent a share. The next collection is free.

With seven rounds this reveals only validity. If the proposed six rounds send verdict shares beside the validity shares of round 5, A's operator and the submitter get **a free verdict per release**, each for a new application. Invalid rows would open verdicts too.

**Change.** Require that a member sends a verdict share only after it has itself opened validity as true; six rounds must move validity earlier. State that the release proves only that no verdict was opened. Giving up must be irrevocable across plans, and name the lease's digest, since an uncommitted lease can have the same token.

## 4. The consistency round is missing (P10, P6; gap)

Step 1 of the argument equates one digest with one set of values. That is false for inputs with records.

1. A bank seals records with inconsistent seeds and valid MACs.
2. Plan A, B, C opens `2x + r` and the next two rounds, then stalls.
3. Plan A, D, E opens `2x' + r` on the same blocks, with the same lease digest.
4. A sees different scores under the same `a_k` and `b_j`. They reveal information about `r`, and so about the total, **before the commit**, for a refundable unit.

**Change.** Keep today's consistency round before round 0, or forbid records. It must cover the used amounts, the flags, every `y_j` and `G(r)`, including digits of sealed rows outside this lease. Keep the application's degree proof, extended to seven amounts.

## 5. Holds break the receipt rule (P5)

1. A bank holds $400,000 as `loan-1`.
2. It checks another $400,000 with `hold.id = loan-1`. The check excludes that hold and is approved. Without the field it would be declined.
3. An auditor gets the request without `hold`. A verifier of 1ae7cd0 ignores `options_commitment` and accepts.

**Change.** With a hold, derive the borrower's salt under a new label that includes the hold's ID. Older verifiers then refuse, and contributors still see a random salt.

The rule also omits the converse. Evaluate A alone with the couple's income, and add `co_borrower_ids: [B]` to the archived request. An older verifier that ignores unknown request members accepts, although B's debt was never read. Document that, and require verifiers of revision 3 to refuse unknown request members.

## 6. Attempts multiply the budget

`CheckSubmission` fixes no application, so each attempt can ask a new question.

1. A submitter spends two units normally.
2. In its third job, a colluding operator reads the masked verdict, and the lease lapses before its result arrives.
3. It repeats that with adapted applications: five immediate verdicts locate a payment within $21, not $185.

If the counter saturates at zero, each restored unit buys three more. Also, a bank that was missing in attempt 0 must contribute "beyond the limit" in attempt 1, although the submitter had no unit there.

**Change.** Carry the excess as a negative balance. Exceed the limit only for a job that this bank has already charged. Publish the bound `max_query_count + 2`, and that applications can differ between attempts.

## 7. A 4xx does not prove that a hold can be released (gap)

1. An agent records a claim, submits, times out and sends the submission again.
2. One copy gets 429 after a linearizable read. The agent releases the claim.
3. The delayed copy is admitted. The stateless agent seals its application, and it is approved without a hold. So is a competing loan.

Likewise, a changed request with the same key shares the submission ID, so its 422 can release the first request's claim.

**Change.** Key claims by `job_id`. Release an unadmitted claim only after committed ledger time passes its deadline.

## 8. Unlisted metadata leaks (P6)

- `EncryptedRequest` has no stated padding, and is on every replica's disk. With a variable-length encoding, its length reveals magnitudes of amounts, a hold and a payoff. **Pad it to a constant length.**
- `Deferred` suggests an exhausted budget, even if the check succeeds. A refusal's planned `Retry-After` dates an earlier charge, so the leader links two jobs by borrower. **Encrypt `detail` and the retry time for the submitter.**
- Refused rows are under the members' MACs, so workers also learn who refused. **List that, `Deferred`, and the payoff's visible length.**

## 9. A submitter can still choose its group (gap)

It answers `SealApplications` with `UnusableGroup`, or an empty `reader_mask`, until only a group with its own member remains. That costs nothing, and contributors no longer check.

**Change.** Define "another group is available" by the ledger's state, never by a row's exclusions. Otherwise refuse the row.

## 10. Joint commitments need strict parsing (P11; gap)

A submitter encrypts the single ID `A 0xff B`. Its commitment equals that of the list `[A, B]`. With free-form IDs, a contributor that accepts bytes finds no debt, and the joint request verifies.

**Change.** Contributors refuse invalid UTF-8, duplicate keys, and any salt that is not 32 bytes.

## The range proof

With consistent shares, I found no counterexample to soundness or zero knowledge across rows and leases, provided that:

- `γ` and `r` hash the whole input and nothing of a lease. Two points `r` would reveal every digit.
- Each digit has its own slope and power of `γ`. The first soundness term becomes 2,368/p², so the documented 2^-113 becomes about 2^-107.
- A flagged row has valid digits. Today's excess in the top digit would fail every row of the input.
- Each row has its own validity triple.

I found no counterexample to P4.
