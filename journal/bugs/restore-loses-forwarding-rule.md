# RESULT11: after a restore that lost a forwarding rule, one key had two jobs

**Found by** a model's review of shard growth, and reproduced by an independent model tester.

**Symptom.** Shard 0 was restored from a backup older than shard 1, one of whose groups had been drained since. About a third of the keys with an
intact job on shard 1 got a second job and a second fee.

**Cause.** The rule existed only in shard 0's log. The restored shard admitted every key until it logged a new rule, which it computed from the
current group counts.

**Fix.** The source's leader has the target log a copy of the rule and of its index, and only then logs the rule itself. After a new recovery ID it
rejects submissions, key lookups, directories and summaries until every later shard without a rule has answered. One entry then restores the rules
and ends the wait. The leader also checks the copies every 5 s, which covers the rules of b509b2b and a restored target.

At first this still failed in 2 of 4 restores of a backup from before version 5, whose recovery ID is logged after the first entry: an agent's report
came between the two. The leader now logs that ID before it answers any request.

**Rejected.**

- Agents could carry the copies without a link between shards, but an agent may send anything.
- A share that is fixed in the topology does not tell whether, or in which order, the rules were logged.
- Asking every later shard for each key costs a round trip for ever, and ties each check to all shards.

**Tests.** `a_shard_that_is_restored_without_its_forwarding_rule_gives_no_key_a_second_job` in `crates/bulwark/tests/cluster/growth.rs`, and
`lost_rules_keep_their_order_and_omit_superseded_copies` in `crates/protocol/src/forwarding.rs`.

**Cost.** Replicas connect to the replicas of later shards, so firewalls must allow that. A recovered shard serves no check while a later shard without
a rule is down or not yet started. A new rule needs version 5 in its target, and the end of that wait needs it in the source. One request of wire
version 5, and two commands of ledger format 4.
