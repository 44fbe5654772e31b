# A replica never recovered at round trips above 100 ms (RESULT31)

Found by an independent model tester.

**Symptom.** At a round trip of 120 ms, each restarted replica waited for agreeing clocks for ever, although all five were exact.

**Cause.** A clock sample was discarded if its round trip exceeded `clock_skew_bound_ms`.

**Fix.** A sample is an interval, and each peer's intervals are intersected, so one late message changes nothing. A wide interval counts after four
samples. The anchor allows for the whole width on the side that deadlines need; see [the slow clocks](two-slow-clocks-extend-deadlines.md).

**Tests.** `replicas_start_and_restart_at_long_round_trips` in the simulator, and `one_slow_exchange_neither_sets_nor_moves_the_time`.

**Cost.** At round trips above 50 ms a boot takes four rounds of probes instead of two. At 200 ms, ledger time is 50 ms ahead of the clocks.
