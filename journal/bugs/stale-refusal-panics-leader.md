# A stale refusal could panic the leader

**Found by** a model's review of the code, and reproduced in a test of the sequencer, not on processes.

**Symptom.** A row is refused on arrival, and a new cluster record ends it before the next poll. Its request starts again, and the leader aborts with `no entry found for key`.

**Cause.** The scheduler kept the `Refuse` of a removed row, which then preceded the `Collect` of the key's next row. The sequencer kept an `Action::Fail` in the same way, which gave that next row a wrong 503.

**Fix.** Removing a row also removes its pending refusal or failure.

**Tests.** `refusal_of_a_removed_row_does_not_end_the_next_row_of_its_key` and `failure_of_a_removed_row_does_not_end_the_next_row_of_its_key`. Both failed without the fix, the first with that panic.
