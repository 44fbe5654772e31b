# KW18: the fee and the time of a decision are not signed

**Found by** a model's review.

**Symptom.** A document with another `fee_cents` or `decided_at` verifies. The verifiers list both as unsigned.

**The time has no fix.** The group signs before the ledger decides, so `decided_at` would need a second signature after the commit, by a group that may be lost by then.

The row's other part, a late success while three clocks are wrong, is an assumption of the guarantees: no process can tell that from a majority of right clocks.

**Failed attempt.** Commit d395bd83 put each row's fee into the lease and the receipt, and the Rust verifier then refused another `fee_cents`. The receipts of earlier releases and the published vectors were unchanged. It was not run on processes.
It changed 20 files, among them the stored form of every job and lease, before the two other verifiers. Its test shows that another `decided_at` still verifies, and an expired job has no receipt at all.
It was reverted as too wide a change of stored and signed data for half of the bug: the workers cannot check the figure that they would sign, and the fee in force is already in the signed cluster record.

**Test.** `document_with_another_fee_does_not_verify` is expected to fail.
