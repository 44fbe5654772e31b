# Every check expires after the stop of a shard whose clocks have stepped back (open)

**Found by** an independent model tester.

**Symptom.** The replicas' clocks step back by 120 s and stay wrong, and checks succeed. All five replicas then stop for 30 s. Every later check expires and is refunded, with every process ready.

**Cause.** Ledger time resumes at its last value, since the clocks are behind that. It then lags true time by the length of the stop, and a worker signs no success after the deadline by its own clock.

**Not fixed.** Neither of these was built:

- Workers that ignore their clocks would sign after the deadline, and a receipt would no longer show that its signers' clocks had not passed it. `signers_with_a_late_clock_are_replaced` requires that.
- A stopped replica has only its wall clock to measure the stop. The logged lead over that clock would give the true time here, but a correction during the stop would then add the lead for good.

It takes three wrong clocks, which is outside the guarantees' assumption. By reading, correcting them ends it.

**Test.** `test_checks_succeed_after_the_stop_of_a_shard_whose_clocks_stepped_back` is expected to fail.
