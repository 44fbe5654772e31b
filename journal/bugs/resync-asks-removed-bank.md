# DEPLOY8: after `resync`, the shards asked a removed bank again

**Found by** an independent model tester.

**Symptom.** Every verdict was incomplete and charged until three replicas had the new revision.

**Cause.** `resync` dated every changed membership anew, so an approved removal counted as unapproved.

**Fix.** It dates a change anew only if an abandoned revision could pass for its approval: one with at least the change's number.

**Test.** `resync_keeps_the_date_of_a_removal_that_no_branch_contradicts`.

**Cost.** If the abandoned branch reached that number, the bank is still asked until three replicas have installed the new revision. Operators on that branch never approved the removal, and revisions are all that a shard compares.
