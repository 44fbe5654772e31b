# STALL9: two members that were once slow kept a third, slow one seated

**Found by** an independent model tester, on processes.

**Symptom.** Two members are slow for 3 s and recover, and then a third is slow. For 10 s over half of the checks get 429, and some expire.

**Cause.** A member was found slow only by three reports of members that were not, and no evidence ended a mark early.

**Fix.** Every member's report counts. Lateness is relative to a quorum, so a marked member that finds another late is the faster one. If no three unmarked members would remain,
the reporter with the oldest mark loses it, and takes the slow member's seat without a trial. That alone did not suffice on processes: the slow member's first stall was blamed on both guests,
so none could replace it. Finding a member slow now ends the guests' penalties.

**Test.** `third_slow_member_loses_its_seat_to_a_recovered_one`. It failed without the fix.

**Limit.** Unseated members see no batches, so a third member whose heartbeats are prompt still waits for their trials.

**Open.** The tester's script still fails in 5 of 10 runs on four cores each: no check expires, but up to a quarter get 429. The [later condition](marked-coordinator-restarts-epochs.md) is not the cause: 2 of 4 runs failed without it, and 3 of 6 with it.
