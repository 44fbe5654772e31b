# After any earlier recovery, a rollout skipped a bank that was down

**Found by** an independent model tester, on real processes. No release has it.

**Symptom.** A shard had once been forced, without loss. Version 2 of a later policy then went to every agent, one of which never had version 1. Another bank was down
for 10 s before it had the file. Version 2 came into force, and that bank's checks got 422.

**Cause.** The rule for [a version that a restore has lost](bug-restore-revives-deleted-policy.md) applied for ever after a recovery, and an agent that never had a file looks like one that deleted it.

**Fix.** The rule applies only to a version that came into force before the last recovery, and not if the last report of an agent that is down lacked the later version.

**Limit.** It still applies to a policy's first rollout after a recovery, if a bank is down throughout and the leader or an agent lacks the former file. The leader then has the
same state, files and reports as after a lost rollout. The log would have to record that every bank has been up since the recovery, which was not built.

**Test.** `rollout_that_no_recovery_has_lost_awaits_a_bank_that_is_down` in `crates/ledger/tests/shard/policies.rs`.

**Cost.** After a recovery that only b509b2b ran, which has no recorded time, a lost version waits for every bank.
