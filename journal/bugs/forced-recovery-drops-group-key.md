# After a forced recovery, a running group's key was missing from the key set

**Found by** an independent model tester.

**Symptom.** Recovery was forced from a replica older than a group, whose members kept running. A restarted agent served no key for that group.

**Cause.** A member ignored every ledger response once it had seen the registration.

**Fix.** That of [RESULT2](restore-changes-group-key.md): a member registers the key again whenever a response lacks it.

**Test.** `any_running_member_repeats_a_lost_registration` in `crates/signing/tests/group_key.rs`.

**Cost.** None.
