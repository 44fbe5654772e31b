# A drained group got new jobs while the other groups were down

**Found by** two independent model testers.

**Symptom.** With the only other group paused, every check was sealed to the drained group and signed by it. The manual prescribes a drain for a group whose shares have leaked.

**Cause.** Draining was the first rank of a tier, among the groups in the view, and the view omits groups that are down.

**Fix.** The sequencer's view has no draining group, and the rank is deleted.

**Test.** `draining_group_gets_no_row_even_if_no_other_is_running`.

**Cost.** Checks are refused while all other groups of the shard are down.
