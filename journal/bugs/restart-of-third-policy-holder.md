# STALL10: a restart of one of a policy's three holders expires checks (open)

**Found by** an independent model tester, on processes. It needs load, and does not show in every run.

**Symptom.** Two members lack a policy, and a third restarts. About 5 to 9% of that policy's checks lose six leases within seconds, and then expire on an idle group.

**Cause.** The restarted member holds none of the earlier stock. The leader takes the first offered range, whoever holds it, and collects a released job again at once.
New stock only replaces what is leased until the member's trial has ended, so it is used up as it appears, and most leases fall back to the old stock.

**Not fixed.** A delay between leases would be a timer for one symptom. The sound fix names each offered range's holders, and has the leader lease a row only on a range
that three members with its policy and keys hold. The scheduler would then count stock for each such set of members, which belongs to its rework.

**Test.** None yet. Two attempts in the workers' simulated group did not fail, since its generation takes no longer than a release.
