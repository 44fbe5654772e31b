# A drained group got new jobs while the other groups were down

**Found by** two independent model testers.

**Symptom.** With the only other group paused, every check was sealed to the drained group and signed by it. The manual prescribes a drain for a group whose shares have leaked.

**Cause.** Draining was the first rank of a tier, among the groups in the view, and the view omits groups that are down.

**Fix.** A draining group is neither eligible nor able to evaluate a collected row, and the rank is deleted. The first fix took such groups out of the view. A further tester showed that rows which were waiting for a bank still reached them, and that the view was then rebuilt at every step. Only that tester's script covers the waiting rows.

**Test.** `draining_group_gets_no_row_even_if_no_other_is_running`.

**Cost.** Checks are refused while all other groups of the shard are down. In that script the 6 or 7 of 20 waiting rows that had the drained group then got 424 `no_answer` instead of another group; the cause was not traced.
