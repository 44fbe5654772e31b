# STALL1: two policy sizes made the leader loop for ever

**Found by** an independent model tester.

**Symptom.** With two policy sizes and a paused group, the leader grew by 25 MiB/s, stayed ready, and every check got 503.

**Cause.** `select_group` skipped a large saved row and chose a group for a later, small one. `take_batch` ended that flow at the large row. The empty batch counted as progress, and near the cut-off the interval between batches is 0.

**Fix.** A batch ignores the rows that the selection has skipped, so it has the row for which its group was chosen. `form_batch` reports progress only if it has removed a row, so the loop ends whatever the selection does.

**Test.** `small_saved_row_passes_a_large_one_that_no_group_can_take`. It was not run without the fix, where it allocates without end. Leadership still does not depend on the sequencer's progress, so another endless loop there would again keep the role.
