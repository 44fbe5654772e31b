# KL8: after a power loss, damage to the last frame loses it without notice

**Found by** a model's review of the design.

**Symptom.** A frame of the last 500 ms that was answered and then damaged looked like a torn write. Its charge and its audit line were dropped.

**Cause.** The head was synced only by the maintenance.

**Fix.** The head is synced after each frame, and before its answers.

With one sync of one copy, the two cases leave the same bytes. A second copy in the same write shares the first one's sectors, and is overwritten by the next frame. A copy in another file that is synced in parallel needs a thread, two slots and a new format.

**Test.** `test_damage_to_the_last_answered_frame_is_a_gap_after_a_power_loss` drops every unsynced write. It failed on 28eb9ef9.

**Cost.** Each batch of rows waits for two syncs in series instead of one, and for four instead of two with a sibling. The second overwrites one sector. It was not measured, since a sync took under 0.01 ms on the test machine.
