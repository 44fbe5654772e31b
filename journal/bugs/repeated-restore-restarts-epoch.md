# LEDGER5: a repeated restore started a used epoch again

**Found by** an independent model tester.

**Symptom.** The three founders lost their disks and repeated `ledger restore`. They elected the same leader in the same term, and the two intact replicas appended the new history to their own, or overwrote it.

**Causes.** `restore` recognized a used epoch only by the local log. And any rollback of a majority could use a ballot twice, so that equal log IDs named different entries. A spliced replica could later have led with a state that no other had.

**Fix.** A consent leaves a file in the founder's directory, which one restore, or the replica's first recovery, consumes. A copy at another replica no longer starts the epoch. And a replica campaigns only above a term that follows the ledger time of its own recovery, so no rollback repeats a ballot, and the existing comparison of log IDs fences the survivors. [The options](../unique-ballots.md).

**Tests.** `each_consent_permits_one_restore_in_its_own_directory`, `a_copy_at_another_replica_starts_no_epoch_for_founders_without_disks` and `a_restarted_survivor_of_a_rollback_keeps_its_log`. The last two failed without their fixes.

**Cost.** Terms have 16 digits. The first campaign after a replica's boot takes one more fsync. A consent of 28eb9ef9 permits no restore.
