# LEAK12: after the audit files are removed, the rest of the day has no audit lines

**Found by** an independent model tester.

**Symptom.** An operator ships and removes the files while the agent runs. 20 of 20 later contributions had no line in any file.

**Cause.** The agent appends to its open file without checking that it still has a name.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `record_after_the_removal_of_the_open_file_is_kept` in `crates/agent/src/contributor/audit.rs` is expected to fail.
