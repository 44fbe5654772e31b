# After a backward clock step, retention deletes the open audit file

**Found by** an independent model tester.

**Symptom.** With `audit_retention_days = 2`, files of three dates and a step back by three days, 10 of 10 contributions had no line.

**Cause.** `maintain_files` keeps the newest dates, and so removes the file that was just opened. Reopening it, which would fix
[LEAK12](audit-lines-lost-after-removal.md), starts the removal again.

**Fix.** A record whose date retention would remove at once goes to the file of the newest date. Sparing only the open file was rejected: it is removed
as soon as the clock is corrected.

**Test.** `retention_keeps_new_records_during_and_after_a_backward_clock_step` in `crates/agent/src/contributor/audit/tests.rs`.

**Cost.** Such a line's `time` is not on the date of its file.
