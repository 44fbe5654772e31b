# A restore put a policy version in force that no bank had approved

**Found by** an independent model tester.

**How it showed.** A policy was introduced after a backup, and the replicas already had the file of its second version. After the restore that version was in
force, every agent was unready, and checks under the policy got 422.

**Cause.** A policy without a logged version started at the leader's highest file, which needs no approval.

**Fix.** In a shard that has had a recovery, it starts at the lowest file. It counts as logged before the recovery, so the rule for
[a lost rollout](../../docs/concepts/policies.md#the-version-in-force) applies to it.

**Test.** `restore_from_before_a_policy_puts_no_unapproved_version_in_force`.

**Cost.** In such a shard, a new policy with several files starts at the lowest, until the banks have reported a higher one.
