# Checks that ended with 424 kept an idle shard overloaded

**Found by** an independent model tester, on processes.

**Symptom.** A bank sends 40 checks/s, of which 60% get 424. After one pause of 3 s, about 70% of its valid checks get 429, for as long as the load lasts.

**Cause.** Under overload, the scheduler paces every row that it starts at 1.5 times the throughput, but counted only leased rows as throughput. With over a third refused, the rate shrank in each round.

**Fix.** A row that a contributor refuses during its collection counts as finished, since it has used the shard as far as it ever will. A row that timed out does not. No constant and no test of the scheduler changed.

**Test.** `overload_ends_after_a_stall_although_most_rows_are_refused_by_contributors`. It failed with such rows merely removed.

**A wrong first fix** counted such rows in every state. A second tester then sent 600 checks/s of an exhausted borrower before an overload: the proven throughput became the rate of the 424s,
and the overload's 429s took 2.2 s instead of 0.25 s. They now count only during an overload, whose pacing needs them. The tester's script passes; no test in the suite shows this case.
