# LEAK12: after the audit files are removed, the rest of the day has no audit lines

**Found by** an independent model tester.

**Symptom.** An operator ships and removes the files while the agent runs. 20 of 20 later contributions had no line in any file.

**Cause.** The agent appends to its open file without checking that it still has a name.

**Fix.** The writer compares the open file's inode with that of its path, before each write and after its sync. If they differ, it opens the path again and
repeats the write. So an operator who moves the file before shipping it loses nothing, and can get a line twice. Lines that arrive between an operator's
*copy* and its removal are still lost: the agent cannot know what was copied.

**Test.** `record_after_the_removal_or_the_replacement_of_the_open_file_is_kept` in `crates/agent/src/contributor/audit/tests.rs`.

**Cost.** Five `stat` calls for each batch.

**What remains.** `record_between_the_copy_and_the_removal_of_the_open_file_is_kept` is expected to fail. A `mv` to another file system is such a copy. The agent could
write the whole removed file again from its descriptor. That was rejected: each shipment would repeat all lines of the day, and removing the file would free no space.
