# KL8: after a power loss, damage to the last frame loses it without notice

**Found by** a model's review of the design.

**Symptom.** A frame of the last 500 ms that was answered and then damaged looked like a torn write. Its charge and its audit line were dropped.

**Cause.** The head was synced only by the maintenance.

**Fix.** With one sync of one copy, the two cases leave the same bytes. So each frame is also written to one of two slots at the start of its segment, and one sync covers both. The frame is read from
whichever is intact. A frame over 128 KiB has no copy, and its answers wait for the head's sync.

The first fix synced the head after every frame. That put two syncs in series before each vote.

**Test.** `test_damage_to_the_last_answered_frame_loses_no_line_after_a_power_loss` drops every unsynced write. `power_loss_and_damage_to_the_last_answered_frame_lose_nothing` also tears the next write.

**Cost.** Segment format 2, up to 260 KiB for each segment, and each frame is written twice. A fault that destroys both copies and leaves the rest of the file is found only by the head, which a power loss can set back by 500 ms.
