# BUDGET3: a rebuilt index or deleted journal files restore queries

**Found by** an independent model tester.

**Symptom.** After a segment was archived and the index was lost, a submitter got two verdicts beyond its budget. After `rm -r data/journal*` it got three, and the agent was ready.

**Cause.** A gap gave each budget a floor from the gap's time, but later charges had added to the lost level, and a floor is only a maximum. A missing head with an empty directory looked like a first start.

**Fix.** A charge that adds to earlier ones is logged with the resulting level, and a replay after a gap raises the bucket to it. So a budget that was charged after the gap is exact, and the floor bounds the others. `last-audit-segment` has the newest segment's number, so the deletion of the other files is an ordinary gap.

Adding the gap's floor to every later charge was rejected: it would count up to twice the budget, also after `accept-loss` or a sibling's catch-up.

**Test.** `rebuilt_index_keeps_the_level_that_later_charges_have_added_to` and `deletion_of_the_directory_and_the_head_is_a_loss_and_repeats_no_segment_number`. Both failed without the fix.

**Cost.** A new kind of record, of 34 bytes for a repeated borrower, and a small file for each segment. The charges that 28eb9ef9 logged have no level, so a budget that was last charged before the upgrade can still be too low after a rebuild with a gap.
