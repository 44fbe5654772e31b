# `activate-policy --status` refused the first version of a policy for ever

**Found by** an independent model tester.

**Symptom.** The command said that the leader lacked a file that it had. Only `--force` recorded the version.

**Cause.** The leader listed only versions above the one in force, and a policy that the record lacks runs under its lowest file.

**Fix.** The leader lists the version in force too, and awaits the banks for each version that the record does not have yet.

**Test.** `first_version_of_a_policy_is_activated_once_every_worker_has_it`. The tester's script showed the bug; the test was not run without the fix.

**Cost.** While a policy is not in the record, each agent reports its policies to each shard every 2 s, as during a rollout.
