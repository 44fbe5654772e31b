# LOSS20: an unreadable block was never rebuilt

Found by an independent model tester.

**How it showed.** With EIO on one block of a table, a replica exited whenever it read that block, and restarted as ready.

**Cause.** Every I/O error counted as a full disk, and none as damage.

**Fix.** EIO, EBADMSG and EUCLEAN of a read are damage: in the terminal store, the log, the snapshot and an input segment. After a failed write, a
scan decides, since a compaction also reads.

**Tests.** `an_io_error_is_damage_only_in_a_read`, `an_unreadable_file_is_set_aside_and_outlasts_an_interrupted_rebuild` and
`an_unreadable_segment_has_no_records`.

**Cost.** A transient EIO now causes a rebuild. If it hits three replicas at once, `ledger reinstate` brings their files back.
