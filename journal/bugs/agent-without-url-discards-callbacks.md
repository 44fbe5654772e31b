# LOSS12: an agent without `callback_url` discarded its bank's callbacks

**Found by** a model's review of the settings, and reproduced by an independent model tester.

**Symptom.** The second of two agents lacked the setting. After a 6 s outage of the endpoint it held the callback lease, and 20 of 20 callbacks were
lost. A replacement agent that ran for 8 s without the setting lost all pending ones.

**Cause.** Such an agent counted every callback as delivered, so that retention could prune a polling bank's jobs. One process's local
configuration decided for the whole bank.

**Fix.** An agent without a URL takes no lease and acknowledges nothing. Every agent reports its setting to each shard every 5 s, and the ledger logs
for each agent whether it has had a webhook. Only `discard_callbacks = true` on that agent clears the mark. The leader discards the outbox when
every agent of the bank has reported and none is marked, so a bank that never had a URL needs no change.

**Rejected.** Requiring the explicit setting of all polling banks would stop their retention at the upgrade. One mark for each bank would discard
callbacks while the agent with the URL has not yet reached a new or upgraded shard.

**Tests.** `callbacks_are_discarded_only_while_every_agent_is_known_to_poll` in `crates/ledger/tests/shard/outbox.rs`, and
`an_omitted_callback_url_loses_no_callback_and_a_polling_banks_jobs_are_deleted` in `crates/bulwark/tests/cluster/retention.rs`.

**Cost.** One request of wire version 5 and two commands of ledger format 4. A polling bank's callbacks, and so its jobs, are kept until the shard has
turned on version 5, and until each of its agents has run once with this release. The ledger cannot know of a URL that was removed before then.
