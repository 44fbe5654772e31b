# Healthy banks were missing for a second after a rebalance

**Found by** an independent model tester (DEPLOY14).

**Symptom.** The added shard's first checks got 424 `source_unavailable`, or a charged incomplete verdict, without any fault.

**Cause.** An added shard's record of a book can be confirmed only once the other shards list it as used, which the rebalance itself causes. A new cluster record did not end the agents' long polls, and a contribution gave up after 200 ms as if its source were down.

**Fix.** Logging a record ends those polls, so the confirmation takes a few round trips. An answer that lacks a shard with jobs counts as no answer, so a slower confirmation gives 503, which is not charged. Confirming before the rebalance was rejected: every `book switch` would then need a shard that may never start.

**Test.** `bank_has_no_outage_while_its_agent_learns_of_a_rebalance` and `new_record_ends_an_open_exchange`. The tester's scripts showed the bug; the tests were not run without the fix.

**Open.** With every process on one core, the tester's script had one incomplete check in 1,600, at d71265b5 and again at 848b9e0b. It passed in three other such runs, and in four of four on four cores. The cause was not traced.
