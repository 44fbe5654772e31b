# A restore from backups of b509b2b lost a forwarding rule, and one key had two jobs

**Found by** an independent model tester.

**Symptom.** Shard 0 was restored from a backup older than shard 1, and shard 1 from one with jobs. Both were from b509b2b. About a third of the keys with an intact
job on shard 1 got a second job and a second fee.

**Cause.** That release logs no [copy of a rule](restore-loses-forwarding-rule.md). Shard 0 found none, and admitted every key until it logged a new rule from the
current group counts.

**Fix.** A rule matches by the hash of the forwarded ID, so each job of the target implies a lowest share. If a target has no copy, the restored shard scans its terminal and
live jobs before it serves. If there are any, it logs a rule with the highest such share, or the topology's if that is higher. These rules take the indexes that no copy has, by target.
At first they followed all copied ones, which reversed two rules: a second model tester got two jobs for 14 of 33 keys.

**Rejected.** A rule for all keys needs no scan, but leaves the source's groups idle for ever.

**Test.** `a_restored_shard_infers_a_rule_without_a_copy_from_the_jobs_of_its_target` in `crates/ledger/tests/shard/recovery.rs`, and
`lost_rules_keep_their_order_and_omit_superseded_copies`.

**Cost.** One request of wire version 5. Without a copy, the restored shard waits for one round trip per 4,096 terminal entries of the target.

**Limits.** The jobs do not show the order of two rules without a copy, so a key can get a second job if they were not logged in the order of their targets. If the source had no job from before the rule,
agents do not ask it, and can submit under the lost share until they read its directory again. A key above the inferred share then has its job in the target, where a retry does not look.
`inferred_rules_keep_the_order_in_which_they_were_logged` shows the first limit, and is expected to fail.
