# LOSS17: forcing three of five running replicas left the shard down

**Found by** an independent model tester.

**Symptom.** The three replicas with lost disks were forced. None became ready, and a second command claimed that nothing waited.

**Cause.** Their floor was the log of the two unforced replicas, which had no floor and so started no Raft.

**Fix.** A replica without a command takes a forced floor when three peers have floors and a forced one still waits for its log.

**Rejected.** Telling operators to force every replica: the others belong to other banks.

**Tests.** `three_forced_empty_replicas_get_the_log_of_unforced_ones` in the replication simulator.

**Cost.** None.
