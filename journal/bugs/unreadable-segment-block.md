# One unreadable block of a segment keeps the bank missing, and ends the audit export

**Found by** an independent model tester, on processes whose reads of one block failed with EIO.

**Symptom.** After a crash, the journal never opened, also after `accept-loss`, even if the block was in a slot and no record was lost. With the block in a closed segment, the export printed none of the later lines.

**Cause.** A segment's reader returned every read error, whereas the index and the head already took that error for damage.

**Fix.** An unreadable block reads as invalid bytes, so the rules for damage apply. If neither the tail nor a slot can be read, that is a gap and no torn write. A segment whose end mark cannot be written to such a block stays without it.

**Test.** `test_unreadable_block_of_a_segment_counts_as_damage` fails without the fix. The failed write of the end mark has no test.

**Cost.** A read error that would have passed counts as lost records too, if the agent's writes succeed at that start.
