# STALL10: a restart of one of a policy's three holders expired checks

**Found by** an independent model tester, on processes. It needs load, and does not show in every run.

**Symptom.** Two members lack a policy, and a third restarts. About 5 to 9% of that policy's checks lose six leases within seconds, and then expire on an idle group.

**Cause.** The restarted member holds none of the earlier stock, which still counted as a full pool. New stock only replaced what was leased, so it was used up as it appeared,
and most leases fell back to the old stock. The leader collects a released job again at once.

**Fix.** Once a lease has failed because a live member lacks its blocks, and an epoch seats all members, stock that lacks a member is neither offered, counted nor made. Rows wait
in the leader's queue for the new stock, which replaces the old at full speed. If that epoch ends, the old stock is offered again.

**Test.** `restart_of_the_third_member_with_a_policy_costs_a_job_one_lease`. Without the fix its jobs had no result. Earlier attempts did not fail because their batches were as fast as a release.

**Cost.** One pool of triples is discarded, and checks of other policies wait for the first new batch too. Naming each range's holders in the offer would spare them, but the leader
would then have to count stock for each set of members.
