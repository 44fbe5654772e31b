# STALL9: two members that were once slow kept a third, slow one seated

**Found by** an independent model tester, on processes.

**Symptom.** Two members are slow for 3 s and recover, and then a third is slow. For 10 s over half of the checks get 429, and some expire.

**Cause.** A member was found slow only by three reports of members that were not, and no evidence ended a mark early.

**Fix.** Every member's report counts. Lateness is relative to a quorum, so a marked member that finds another late is the faster one. If no three unmarked members would remain,
the reporter with the oldest mark loses it, and takes the slow member's seat without a trial. That alone did not suffice on processes: the slow member's first stall was blamed on both guests,
so none could replace it. Finding a member slow now ends the guests' penalties.

**Test.** `third_slow_member_loses_its_seat_to_a_recovered_one`. It failed without the fix.

**Limit.** Unseated members see no batches, so a third member whose heartbeats are prompt still waits for their trials.

**Second fix.** The tester's script still failed in half of its runs, with up to a quarter of the checks refused. Only three members hold the stock, so every lease waited for the slow one,
and it was found after 1.5 s: three reports are needed, and followers time each other only every 250 ms. Heartbeats now go every 50 ms on all links while only three members are not slow.
With the script's trigger, four of five clusters had refusals before, and none of five after. The slowest check still takes 1.1 to 1.5 s.
`third_slow_member_is_found_as_soon_as_a_slow_coordinator_would_be` failed without it. It costs such a group 190 small messages a second.

The script needs four idle cores. Beside four other clusters it once had 27 expiries and 130 refusals in 500 checks, which was not traced. The same build then passed it twice on cores without them.
