# An overloaded shard refused a bank within its share after a gap of 400 ms

**Found by** the simulator's overload tests, which failed with about every second change of timing. A threshold of the stock had been set to 17% so that they passed.

**Symptom.** A bank that offered a sixth of the capacity lost two or three checks, all in the same millisecond.

**Cause.** After a stall, an overloaded shard refuses the rows that have waited through it. That included the few rows of small banks. A shard of three busy groups often has 400 ms without a result, which counts as a stall.

**Fix.** Only a bank beyond its share loses those rows. The threshold is gone: the allowance for the generation grows evenly until half of the stock is missing.
Without any such refusal, the model's refusals lasted 1.9 s after a stall instead of 1 s.

**Test.** `short_stall_of_an_overloaded_shard_costs_a_small_bank_nothing`. Without the fix the bank loses over 4%.
