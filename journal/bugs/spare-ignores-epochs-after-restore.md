# LOSS27: after a restore, a running spare ignored its epochs

**Found by** an independent model tester.

**Symptom.** After a restore and a restart of a group's members, its spare accepted a seat, and every epoch stalled.

**Cause.** The restore lowered the group's term, and so its epoch IDs, below the last one that the spare had served.

**Fix.** That of [LOSS26](restore-replays-coordinator-terms.md): new terms follow ledger time.

**Test.** `the_first_coordinator_term_after_a_restore_exceeds_the_lost_ones` in `crates/ledger/tests/state_rules.rs`.

**Cost.** See LOSS26.
