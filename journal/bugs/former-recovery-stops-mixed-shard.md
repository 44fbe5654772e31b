# A shard that was once restored refused every check during an upgrade

**Found by** an independent model tester.

**Symptom.** A shard had been restored under b509b2b. While four of its replicas were upgraded, a shard was added. Every check, listing and account then got 503.

**Cause.** The fix of RESULT11 took any recovery in the state for one whose forwarding rules had yet to be read back. Only version 5 can log that they have been.

**Fix.** Only a recovery that started a new history, which the leader's term shows, makes a shard wait. An earlier release logged no copies of its rules.

**Test.** `a_recovery_under_an_earlier_release_waits_for_no_added_shard` in `crates/ledger/tests/shard/recovery.rs`.

**Cost.** None. A shard that is recovered in the middle of an upgrade, and lacks a rule, still waits until its last replica is upgraded.
