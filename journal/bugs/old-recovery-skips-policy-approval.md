# After any earlier recovery, a rollout skipped a bank that was down

**Found by** an independent model tester, on real processes. No release has it.

**Symptom.** A shard had once been forced, without loss. Version 2 of a later policy then went to every agent, one of which never had version 1. Another bank was down
for 10 s before it had the file. Version 2 came into force, and that bank's checks got 422.

**Cause.** The rule for [a version that a restore has lost](restore-revives-deleted-policy.md) applied for ever after a recovery, and an agent that never had a file looks like one that deleted it.

**Fix.** The rule applies only to a version that came into force before the last recovery, and not if the last report of an agent that is down lacked the later version.

That left a policy's first rollout after a recovery. Each agent now reports its policies once to every leader. If, since the recovery, most banks have reported the
version in force and no later one, no rollout was lost, and the leader logs that version again. The rule then no longer applies.

That still left a rollout that spans a recovery, where the leader had the same state, files and reports as after a lost one. The rule now needs
[an agent that has seen the version in force](restore-lowers-policy-version.md), and the conditions above only limit a dishonest one.

**Tests.** `rollout_that_spans_a_restore_awaits_a_bank_that_is_down_throughout`, `rollout_that_no_recovery_has_lost_awaits_a_bank_that_is_down` and `first_rollout_after_a_restore_awaits_a_bank_that_is_down_throughout` in `crates/ledger/tests/shard/policies.rs`.

**Cost.** One request from each agent after an election. After a recovery that only b509b2b ran, which has no recorded time, a lost version waits for every bank.
