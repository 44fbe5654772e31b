# BUDGET12: a refused check keeps its unit beside a conflicting request

**Found by** an independent model tester.

**Symptom.** Two checks with one key arrived in one millisecond. The first was refused, and the second, of another borrower, was saved. The first one's unit never returned.

**Cause.** The ledger identified the job of a contribution by its key and its deadline alone.

**Fix.** A refundable charge stores four bytes of its `request_digest`, until it pays for a request with another. The ledger counts only a job with that digest as its use.

**Test.** `charge_names_its_request_until_it_pays_for_a_conflicting_one`, and a span of another request in the ledger's `contributions` tests. Both need the new field; the script failed before the fix.

**Cost.** Four bytes for each charge, as a new variant of its stored state, and a field in `CheckContributions`.
