# A recovery that lost the move of a retained job also lost the job's index rows

**Found by** an independent model tester.

**Symptom.** Found by reading, and shown in a test of the state machine, not on real processes. A replica's store was ahead of its state and had a moved entry, and a recovery lost the move. The job was then found by neither its ID nor its bank sequence number, which counts as a corrupt store.

**Cause.** A moved entry has the keys of its original. Discarding the copy deleted those rows.

**Fix.** If the store was ahead, the replica indexes again each retained entry that has lost its rows.

**Test.** `a_recovery_that_loses_the_move_of_an_entry_keeps_the_entry` in `crates/ledger/src/machine/tests.rs`.

**Cost.** Such a replica reads its retained entries once after the recovery.
