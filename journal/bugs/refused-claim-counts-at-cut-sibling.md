# A refused claim counted at a cut sibling

CLAIM18, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** With a shard down, the desk got 424 while the sibling kept the claim until its deadline.

**Cause.** The failure to replicate the withdrawal was ignored.

**Fix.** The request then gets 503, for which the claim may count.

**Test.** `refusal_that_a_sibling_can_lack_is_an_error`.

**Cost.** The desk does not see the refusal's reason during that double fault.
