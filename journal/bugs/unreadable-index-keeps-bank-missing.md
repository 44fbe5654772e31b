# BUDGET9: one unreadable block of the index keeps the bank missing

**Found by** an independent model tester.

**Symptom.** With EIO on one block of a run, the agent reopened the journal every 500 ms, for good.

**Cause.** Only a wrong checksum or a short file counted as damage.

**Fix.** `is_unreadable_data`, now in the storage crate, also marks a run, the manifest and the head as damaged. A segment that cannot be read stays an error: it has the only copy, and the error can be temporary.

**Test.** `unreadable_index_file_is_rebuilt` failed without the fix.

**Cost.** A temporary EIO now causes a rebuild, in which archived segments of the last window count as lost.
