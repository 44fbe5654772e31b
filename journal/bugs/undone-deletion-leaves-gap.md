# A vote honoured a deletion that was then undone

Found by the seeded model. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** In 3 of 16,500 runs, a vote omitted a claim whose deletion had got no answer. A crash or a fence then undid the deletion, and the hold was funded.

**Cause.** The deciding agent stopped counting the claim before any shard had the deletion.

**Fix.** It counts the claim until the deletion is committed. After a join it completes such deletions before its first vote, and a sibling replies with any change that replaces them. Without that step, 1% of the runs counted a claim whose repeated deletion had got 204 at a sibling.

**Test.** `deletion_that_a_crash_can_undo_releases_nothing`, and the model.

**Cost.** Deleted claims stay in the borrower index until they expire. A third agent that reads a fenced sibling's deletion from a shard still honours it at once.
