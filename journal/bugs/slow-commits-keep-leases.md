# With slow commits, a dead group's leases never expired (HANG11)

Found by an independent model tester.

**Symptom.** With syncs of 450 ms, the jobs of a killed group expired although their other candidate was idle.

**Cause.** Every entry that was 400 ms plus a round trip after the certified one counted as the end of an outage, and restarted all leases.

**Fix.** The leader measures its slowest commit of each second. The median of five, less the round trip and rounded down to 200 ms, is added twice to the outage
threshold. The lease duration and the offer lifetime grow equally, because the false outages had kept both alive. These are logged parameters, so no rule of the
state machine changes. Extending a lease only once would need a new rule, and would expire healthy groups' leases.

**Tests.** `regular_slow_commits_are_no_outage` and `a_lease_expires_although_every_commit_is_slow`.

**Cost.** While commits are slow, a dead group's jobs wait two commits longer. Commits of over 8 s still count as an outage.
