# LOSS18: a replica that waited for a lost log could not be forced

**Found by** an independent model tester.

**Symptom.** After a restart of all five, the former leader died just after its boot. The other four waited for its uncommitted entries, and `force-recovery`
reported that nothing waited.

**Cause.** The outage ended with the floor, and the wait for the log read no marker.

**Fix.** A replica has an outage until it has caught up, whenever it follows no leader. Each command permits one forced floor, which can be lower than the last.

**Rejected.** Keeping one outage open during the whole catch-up: a command would then apply to a failure long after the shard had resumed.

**Tests.** `a_replica_that_waits_for_a_lost_log_can_be_forced` in the replication simulator.

**Cost.** A recovering replica lists its directory in each round of probes.
