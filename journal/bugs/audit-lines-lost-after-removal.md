# LEAK12: after the audit files are removed, the rest of the day has no audit lines

**Found by** an independent model tester.

**Symptom.** An operator ships and removes the files while the agent runs. 20 of 20 later contributions had no line in any file.

**Cause.** The agent appends to its open file without checking that it still has a name.

**Fix.** The writer compares the open file's inode with that of its path, before each write and after its sync. If they differ, it opens the path again and
repeats the write. So an operator who moves the file before shipping it loses nothing, and can get a line twice.

**Test.** `record_after_the_removal_or_the_replacement_of_the_open_file_is_kept` in `crates/agent/src/contributor/audit/tests.rs`.

**Cost.** Five `stat` calls for each batch.

**Copy, then remove.** That lost the lines in between, as does a `mv` to another file system. The open file now has a second hard link, `audit.open`. If that is its last
name at the next write, even after a restart, the file returns to `audit/` as a closed file. Appending it to the new open file was rejected: each shipment would repeat the whole day.
Test: `record_between_the_copy_and_the_removal_of_the_open_file_is_kept`. Cost: the lines of such a file are shipped twice.

**Failed attempt.** A model tester found that the first version refused every request if `audit/` was on another file system, and could repeat a compressed file.
The link is now inside `audit/` in that case, is released before a file is closed, and no failure of it stops the log. Another found that a copy of `data/`, which
splits the link, repeated the open file, so a file returns only if `audit/` has no complete copy. Test: `copy_of_the_data_directory_repeats_no_record`.

**What remains.** The agent cannot know what was copied. A removal after the next date's first line looks like that of a file that was copied after midnight, and a
truncation leaves nothing to return. `record_between_a_copy_before_midnight_and_a_removal_after_it_is_kept` is expected to fail.

[The journal](../agent-journal.md) has since replaced this mechanism.
