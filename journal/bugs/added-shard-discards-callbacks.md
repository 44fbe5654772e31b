# An added shard discarded the callbacks of an agent that omitted its `callback_url`

**Found by** a model's review of the fix of LOSS12.

**Symptom.** A shard started while an agent ran without its former URL. That shard's callbacks never arrived after the URL was restored.

**Cause.** Each shard records for itself whether an agent has had a webhook, and a new one has no such record.

**Fix.** An agent without a URL reports to a later shard only once the first shard has answered that the bank polls. A shard discards nothing without every agent's report.

**Test.** `an_added_shard_keeps_the_callbacks_of_an_agent_that_omits_its_former_url` in `crates/bulwark/tests/cluster/growth.rs`.

**Cost.** If a polling bank's agent starts during an outage of the first shard, the other shards keep its jobs until that ends.
