# LOSS7: a rebuilt replica declared itself corrupt

Found by an independent model tester.

**How it showed.** With retention, the only surviving replica exited with "entry Sequence(6) is missing" when it had to rebuild the others, and then
set its storage aside.

**Cause.** A sender omitted the entries that it had pruned since its snapshot, so the receiver's snapshot listed entries that its store lacked. A
crash between deleting entries and saving the snapshot left the same gap.

**Fix.** A store deletes only what the previous snapshot no longer retains, and serves what it stores, pruned or not. For gaps that releases left, a
missing entry counts as damage only at a leader, which has applied every committed `Prune`.

**Tests.** `an_undamaged_store_has_every_entry_of_its_snapshot` has transfers, and crashes before a snapshot is saved. It fails if entries are deleted
at once.

**Cost.** Pruned jobs leave the disk one snapshot later, at most 30 s. They are unreadable at once, as before.
