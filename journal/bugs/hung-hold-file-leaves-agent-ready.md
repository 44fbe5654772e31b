# A hung write of the hold file left the agent ready

STALL7, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** Every hold got 503, and `/readyz` answered `ready`.

**Cause.** A write was a fault only once it had failed.

**Fix.** A write is also a fault while it has taken longer than a hold waits for it.

**Test.** `write_that_hangs_is_a_fault_until_it_ends`.

**Cost.** None.
