# A funding kept an increase that was then declined

CLAIM14, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** The hold counted $900,000 without expiry, of which $100,000 were approved.

**Cause.** A funding changed every active claim, and outranked the decline.

**Fix.** It waits for the outcome of each claim that would add to the hold.

**Test.** `funding_waits_only_for_a_check_that_would_enlarge_the_hold`, and the model with `hold-funds-pending-claim.patch`.

**Cost.** A funding gets 503 after 3 s while such a check has no outcome, as when its shard is down.
