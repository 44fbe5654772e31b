# A coordinator with a slow link to the ledger kept its term

**Bug.** HANG14, found by an independent model tester.

**How it showed.** With a round trip of 500 ms between the coordinator and the replicas, 12 to 15% of the admitted jobs expired.

**Cause.** Health was the time since any response. Reports leave every 150 ms, so responses arrive as often, whatever their latency.

**Fix.** An overdue report starts the same [probes](coordinator-without-inputs-keeps-role.md) as an overdue fetch.

**Rejected or failed.** Every member measuring the ledger all the time: it loads a healthy shard, and misses a fault that affects only some holders or
large packets.

**Test.** `coordinator_with_a_slow_link_to_the_ledger_is_replaced`. `ledger_that_is_slow_for_all_members_replaces_no_coordinator` guards the other
side.

**Cost.** That of the probes.
