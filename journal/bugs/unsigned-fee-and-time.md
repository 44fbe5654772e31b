# KW18: the fee and the time of a decision are not signed

**Found by** a model's review.

**Symptom.** A document with another `fee_cents` or `decided_at` verifies. The verifiers list both as unsigned.

**Not fixed.** These were worked through, and not built:

- The group signs before the ledger decides, so `decided_at` would need a second signature after the commit, by a group that may be lost by then.
- The fee could be signed, with a new revision of the receipt in three verifiers. Workers would only repeat the leader's figure.

The row's other part, a late success while three clocks are wrong, is an assumption of the guarantees: no process can tell that from a majority of right clocks.

**Test.** `document_with_another_fee_does_not_verify` is expected to fail.
