# A restart during a shard's outage forgot a fence

CLAIM22, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** Every new hold got 503, although the stopped sibling was fenced in all shards.

**Cause.** Only answers of this run proved that a fence was complete.

**Fix.** The file stores the complete fences, with the histories for which they hold.

**Test.** `fence_outlasts_a_restart_during_a_shard_outage`.

**Cost.** Format version 2.
