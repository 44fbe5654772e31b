# An export showed a decline while its claim counted

CLAIM16, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** The borrower's next check was declined for up to a second.

**Cause.** The export was the one route that showed jobs without `settle_claims`.

**Fix.** It calls that for each page.

**Test.** `export_shows_a_decline_only_once_its_claim_is_released`.

**Cost.** None.
