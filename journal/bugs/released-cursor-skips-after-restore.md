# RESULT18: a cursor of 1cbca2c skipped jobs after a restore

**Found by** an independent model tester.

**Symptom.** A feed with such a cursor got 200 without 20 of the 25 jobs decided after a restore.

**Cause.** A cursor without a recovery ID adopted the current one, as the first cursor of a listing does.

**Fix.** A cursor with sequence numbers and no recovery ID has the ID 0.

**Test.** `only_the_first_cursor_adopts_any_recovery_id` in `crates/agent/src/history.rs`.

**Cost.** One needless 409 in a cluster that was forcibly recovered under 1cbca2c.
