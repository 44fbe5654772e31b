# On slow disks, the loss of the leader repeated elections for up to 9 s

Found by an independent model tester. Release 28eb9ef9 took 5 to 15 s.

**Symptom.** Every replica's fsync took 300 ms. In 8 of 11 kills of the leader, checks failed for over 3 s.

**Cause.** A candidate writes up to three times before it asks for votes: the entry in progress, a raised ballot and its own. The others waited only 140 ms for it, and 250 ms for an election in progress,
so they became candidates too, and deposed the winner. Only the doubling of that timeout ended this.

**Fix.** Each wait for another replica's step of an election includes that step's writes, by the duration of this replica's last write, up to 750 ms.

| Longest write outage in the replication simulator, median and worst | Before, 20 seeds | Allowing two writes, 20 seeds | Three, 40 seeds |
|---|---|---|---|
| 100 ms for each write | 741, 1,651 ms | 740, 851 ms | 739, 851 ms |
| 300 ms | 4,361, over 10,000 ms | 1,992, over 3,500 ms | 1,992, 2,286 ms |
| 500 ms | 7,112, over 10,000 ms | 3,093, over 5,500 ms | 3,570, over 5,500 ms |

A longer refusal of pre-votes after a vote changed no result, and was dropped. At 500 ms, 8 of 40 seeds still need a second election; the cause was not traced.

**That fix was incomplete on processes**, where a second independent model tester saw 4 to 7 s in 4 of 8 kills. The winner is silent until a follower has stored its first entry, and the followers timed out meanwhile.
A follower's timeout is now at least that write's time. Adding it to the timeout gave a third election on a saturated host in the simulator, also with longer leases. Subtracting the timers' lateness from the write's time undid the first fix.
In eight kills, checks then failed for at most 0.9 s, and once for 4.5 s, which was not traced. The simulator does not show this second cause, so only that tester's script checks its fix.

**Tests.** `a_leader_failure_on_very_slow_disks_costs_only_their_writes` is the expected failure for 500 ms. The other is `a_leader_failure_on_slow_disks_costs_only_their_writes`. The table's first column is its measurement without the fix.

**Cost.** If a candidate fails during its election, the next one starts up to six writes later.
