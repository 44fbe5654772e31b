# A shard's removal left needless lookups, and drops its counters (KO8, partly open)

**Found by** a model review of [the removal](../shard-removal.md).

**Symptom.** Agents asked the heir about every key of the removed shard's slots, even if it had none of that shard's jobs. Those keys failed while the heir was down. `GET /v1/cluster` and the dashboard's count of verdicts lose the removed shard's totals.

**Cause.** An agent skips a previous owner by that shard's own directory, which a removed shard no longer gives. No page of the import has the totals.

**Fix.** The agent skips a removed shard whose import is complete and has no entry left, by its holder's directory.

**Test.** `keys_of_a_removed_shard_need_no_heir_that_has_none_of_its_jobs`, on running processes. It failed without the fix. Its import is empty from the start, and not emptied by retention.

**Still open.** The counters. Fees and accounts are imported, and stay right. `count_of_successes_outlasts_the_removal_of_a_shard` is an expected failure.

| Design, none of them built | Why not |
|---|---|
| Add the totals to the heir's at the import | Both shards' `bulwark_ledger_*_total` would count them until the removal, and every rate would show a spike. A discarded import would have to lower a counter, and fencing tokens derive from `lease_count`. |
| Store them with the imported history, and list them in the directory | It is right, and changes the stored format and the wire for a figure that only the dashboard reads. |
