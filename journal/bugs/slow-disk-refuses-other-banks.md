# One bank's slow disk made an idle shard refuse other banks' checks

LOAD4, found by an independent model tester. Release 1ae7cd0 did not have it.

**Symptom.** With an `fsync` of 1.3 s at one of ten agents, 0.5 to 1.6% of the other banks' checks got 429 at 10 checks/s.

**Cause.** The agent reports the age of its oldest wait, which drops whenever a sync ends. The leader compared the last vote's latency with the newest figure, and so took the disk for a queue.
Under load it also held back every call beyond 64 during a sync, which then missed the next one.

**Fix.** A vote is compared with the highest delay since its call, and calls are held back only from an agent that is down. See [the rule](../slow-banks.md).

**Tests.** `slow_disk_causes_no_refusal_and_omits_its_bank_only_from_the_checks_that_it_is_late_for` and `slow_link_causes_no_refusal_on_either_side_of_the_collection_time`. Both fail without the fix.

**Cost.** A paused agent gets the calls of 2 s instead of 64 calls. It gets 64 fewer through a follower.
