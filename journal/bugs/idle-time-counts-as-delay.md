# An idle shard took its idle time for a job's delay

Found by a model's review of weakened tests: `assert_failed` had been changed to repeat a 429.

**Symptom.** A check waits 4 s for a paused bank. Two seconds after its verdict, the idle shard gives 429 to checks with a timeout of 1 s or less, before it asks any bank.

**Cause.** The leader did not poll its scheduler while no row was pending, and a row stops being pending at its lease. So the scheduler saw the last result only with the next check, and took the time between them for its delay.
A shorter delay of the last 3 s hid that.

**Fix.** The leader also polls when the state changes while a row is leased.

**Tests.** `idle_time_after_a_late_check_causes_no_refusal`, whose steps got 429 on processes without the fix. `assert_failed` requires 424 as the first answer again.

**Cost.** One more poll for each result on a shard without pending rows.
