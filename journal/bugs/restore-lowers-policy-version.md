# After a restore, a replaced policy version decided checks

**Found by** an independent model tester as a lead, and then reproduced on real processes.

**How it showed.** Version 3 came into force after a backup, and every process kept the file of version 2. The shard was restored while one bank was down.
Checks were then decided under version 2, although the version in force must never decrease.

**Cause.** Only the ledger recorded the version. The restored one awaited every bank's approval again, unless [the former file was deleted](restore-revives-deleted-policy.md).

**Fix.** Each agent saves the highest version that it has seen in force, never submits under a lower one, and reports it to a shard that has a lower one. A recovered
shard logs it on the reports of three banks or a majority. Fewer reports also need the approval of all running banks. The former version gets no second grace period.
A deleted file is no longer evidence, so a [rollout that spans a recovery](old-recovery-skips-policy-approval.md) awaits every bank.

**Tests.** `restore_from_before_a_rollout_decides_no_check_by_the_former_version` in `crates/bulwark/tests/cluster/policies.rs`, and
`three_witnesses_restore_a_lost_version_without_a_grace_period`.

**Cost.** One file in an agent's data directory, and one request of wire version 5. A restore no longer undoes a rollout. Where a consortium has under four banks,
two that collude can raise the version of a recovered shard.

**What remains.** An agent that is new, or was down when the version came into force, uses the former one until the others have reported. To prevent that, a restored
shard would have to refuse all checks until most banks run. `restored_shard_admits_no_replaced_version_before_the_first_reports` is expected to fail.
If no agent has a record, as when all ran b509b2b until the restore, the version awaits every bank again, and checks get 422 meanwhile if the former file is deleted.
`restore_from_before_a_rollout_needs_no_record_of_an_agent` shows that, and is expected to fail.
Counting a deleted file as evidence again would end that, but a new agent's files look the same, so a rollout could skip a bank's approval.
