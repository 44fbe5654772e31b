# LOSS22: a disk that inputs had filled stayed full

Found by an independent model tester.

**How it showed.** Every restart failed with "No space left on device", although most of the disk held expired inputs.

**Cause.** Segments were deleted by the time of the last applied entry, which advances only after a log write.

**Fix.** Segments expire by the replica's estimate of ledger time. A replica can fail before it has one, so one that exits with a failure deletes the
segments of earlier boots that have expired by its own clock.

**Tests.** `a_replica_that_fails_at_every_start_deletes_expired_inputs`.

**Cost.** One more restart. A replica with both a fast clock and a failure deletes live copies, which it fetches again at its next boot.
