# A funding just before the expiry left a gap

CLAIM9, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** The funding got 200, while a cut sibling had stopped counting the hold and a rival was approved.

**Cause.** The expiry was tested before the 250 ms that it takes to fence that sibling.

**Fix.** The decision follows the fence, and needs `REPLICATION_TIMEOUT` until the expiry. A later funding waits for the expiry, and gets 404.

**Test.** `funding_near_the_expiry_fails_unless_the_hold_has_never_stopped_counting`.

**Cost.** A hold cannot be funded in its last 1.5 s. An agent that stalls for longer than that between its decision and its write can still leave a gap.
