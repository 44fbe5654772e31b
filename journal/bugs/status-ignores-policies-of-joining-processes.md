# `--status` accepted a shard or a bank without a policy in force

**Found by** an independent model tester (DEPLOY13).

**Symptom.** A shard that was added before a rollout got slots without the new file, and half of the checks got 503. A bank without any file of a second policy was ready and was activated, and every check under that policy got 424.

**Cause.** The status listed only files of later versions, and readiness only policies of which a process has some file. The record cannot say which policies are needed, since it keeps retired ones.

**Fix.** A policy is in use if a serving shard's leader has its version in force, and the directory now lists that file. A shard gets slots only if its leader and running workers have each such file. The agent of an inactive bank is ready only with them. Making `activate-policy` wait for added shards was rejected, since nothing may depend on a shard without slots.

**Test.** `added_shard_gets_slots_only_with_every_policy` and `bank_is_activated_only_while_its_agent_runs_with_every_policy`. The tester's scripts showed the bug; the tests were not run without the fix.
