# Pauses on a saturated host put ledger time ahead

**Found by** a model that ran more seeds, and repeated by an independent model tester, in the simulator only.

**Symptom.** `a_saturated_host_has_at_most_two_elections_and_none_after_three_seconds` failed with seeds 38, 42, 84, 91, 112 and 122: ledger time was 105 to 131 ms ahead.

**Cause.** A wide interval counted after four samples, which were meant to show that its width is the link's. After a gap, a replica probes every 17 ms, so one
pause of a peer delayed all four. The anchor then allowed for that pause as for a long round trip.

**Fix.** Only samples that do not overlap in time are counted. All are still intersected.

**Test.** `probes_that_wait_for_one_pause_of_their_peers_do_not_advance_ledger_time`. The simulator's test passes seeds 0 to 199.

**Cost.** At round trips above 50 ms, a replica whose clocks have stepped needs four round trips for a new anchor, instead of one and 50 ms.
