# A backup called an undamaged store corrupt after a crash during a snapshot

**Found by** an independent model tester. No release has it, and nothing was lost.

**Symptom.** A key was used again after retention, and the replica was killed during its next snapshot. `ledger backup` then reported a missing entry.

**Cause.** The indexes are written before the entries. The reused key's row named an entry that only the log had, and the verification required every key of the former entry to resolve.

**Fix.** A row may name a sequence number beyond the last written entry. Lookups already check that an entry has their key.

**Test.** `index_row_may_name_an_unwritten_entry_but_no_missing_one` in `crates/ledger/src/store/trees.rs`.

**Cost.** None.
