# A short pause could discard the whole sequencer

**Found by** a model's review of the code. It was confirmed by reading, and not reproduced: the pause must begin within the sequencer's step.

**Symptom.** All pending checks start again or get 503, and the scheduler loses its estimates, although the replica still leads.

**Cause.** A pause of over 50 ms suspends ledger time until the peers answer. The sequencer waited for that at each wake-up, but then read the time up to four more times, and took each failure for the end of its leadership.

**Fix.** It reads ledger time once for each wake-up. Listing the groups and building the view can no longer fail. A stale time is safe, since a pause could always follow the reading.

**Test.** None shows the race. The functions' types now exclude it, except between the wait and the one reading that follows it.
