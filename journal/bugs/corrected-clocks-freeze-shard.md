# Corrected clocks left a shard frozen

STALL5. Found by an independent model tester.

**Symptom.** After three clocks had been an hour ahead for 3 s, every check got 503 for that hour, also after a restart.

**Cause.** Ledger time stood at the last entry's time until the clocks reached it, and the sequencer's timers follow ledger time.

**Fix.** Once the log is further ahead of the clocks than correct ones permit, ledger time continues from the last entry by the monotonic clock, 0.1% slower, until the clocks meet it.
A smaller difference still stops it, for at most 850 ms. Continuing at any difference would let one fast monotonic clock move ledger time.

**Test.** `time_runs_on_after_wrong_clocks_are_corrected_and_then_meets_them`. It uses a new type, so only the reproduction ran without the fix.

**Cost.** The shard's timestamps stay ahead, by 86 s less each day. Meanwhile a 60 s timeout lasts 60 ms longer, which the cut-off allows for, and a stop of the whole shard does not count toward a deadline.
