# A step of three clocks deleted jobs and holds

LEDGER7. Found by an independent model tester.

**Symptom.** Three replicas' clocks were two days ahead for 3 s. Jobs, keys and an approved hold with a lifetime of one day were gone for good, and a stacked loan was approved.

**Cause.** Retention and holds ended by ledger time, which must follow such a step so that no success is late.

**Fix.** They end by [the expiry clock](../expiry-clock.md), which counts only the intervals that a replica's monotonic clock has measured.

**Tests.** `a_step_of_the_clocks_ends_no_retention`, `step_of_the_clocks_ends_no_hold_and_delays_no_later_one`, `step_of_the_clocks_deletes_no_entry_and_drops_no_write`,
`only_a_forward_step_ends_the_measured_interval` and those of `ExpiryClock`. The first and the third failed with the expiry clock replaced by ledger time.

**Cost.** Jobs and holds from before a step or a stop of the whole shard last that much longer, and up to 5 s more. For 180 days, so does every entry of the shard's tables of holds.
While [ledger time stays ahead](corrected-clocks-freeze-shard.md), deletions are late by that lead, and a funded loan counts twice until a CSV book's `as_of` has reached its funding.
One command every 5 s replaces an empty one. The state and the directory have up to 64 intervals more.
