# A shard that started during a rollout put the unapproved version in force

**Bug.** A defect of release b509b2b, found by an independent model tester.

**How it showed.** The rollout was withdrawn. The added shard kept version 3, and never got checks.

**Cause.** A shard without a version in force took its leader's highest one.

**Fix.** An added shard asks the first shard for its versions in force, and starts from those. A shard of the first revision keeps the rule for a new
policy, also after the restore of a backup that predates the policy.

**Test.** `a_shard_that_starts_during_a_rollout_takes_the_version_in_force`.

**Cost.** An added shard has no version in force until the first shard has answered, which one of the previous release does not.
