# LEAK6: triples could be leased before a recovery was logged

**Found by** a model reviewer, by reading the code.

**Symptom.** Reasoned only. A lease granted before the entry with the recovery's ID carried the former ID, so workers accepted triples that a lost lease had used.

**Cause.** The leader learned the ID by asking its peers, and served groups meanwhile.

**Fix.** The ID follows from the leader's own term. The leader handles no request of a bank or a group until its state has that ID, and withholds a response if
the ID changed during the request.

**Rejected.** Waiting for the poll of the peers: a silent peer would add 500 ms to every failover, and a forced replica can die before it is asked.

**Tests.** `a_restored_shard_answers_no_group_under_the_former_recovery_id` (`ledger/tests/shard/recovery.rs`).

**Cost.** One commit before the first answer after a recovery.
