# After a backward clock step, retention deletes the open audit file

**Found by** an independent model tester.

**Symptom.** With `audit_retention_days = 2`, files of three dates and a step back by three days, 10 of 10 contributions had no line.

**Cause.** `maintain_files` keeps the newest dates, and so removes the file that was just opened. Reopening it, which would fix
[LEAK12](bug-audit-lines-lost-after-removal.md), starts the removal again.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `retention_keeps_the_open_file_after_a_backward_clock_step` in `crates/agent/src/contributor/audit.rs` is expected to fail.
