# A smaller renewal could not be funded after a stop

**Found by** an independent model tester, as a regression of the fix of [revived holds](gap-revives-expired-holds.md). No release has it.

**Symptom.** A hold of $25,000 was renewed for $20,000, and all processes were stopped for 30 s. From the first claim's `expires_at`, its funding got 503 for as long as the stop had lasted. A further check, which the error advises, did not help.

**Cause.** A shard's gap extends a claim, but a claim that is past its `expires_at` cannot be funded. The funding required every active claim to be fundable, or covered by one that is, and the smaller renewal did not cover the first claim.

**Fix.** Beside a current claim, a funding omits each overdue claim that no current one covers. That claim counts until it expires.

**Test.** `smaller_renewal_is_funded_while_a_gap_extends_the_first_claim`.

**Cost.** None.
