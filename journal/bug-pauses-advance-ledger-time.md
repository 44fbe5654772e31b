# Pauses on a saturated host put ledger time ahead

**Found by** a model that ran more seeds, and repeated by an independent model tester, in the simulator only.

**Symptom.** `a_saturated_host_has_at_most_two_elections` fails with seeds 38, 42, 84, 91, 112 and 122: ledger time is 105 to 131 ms ahead. This corrects the
[earlier claim](bug-replication-tests-fail-with-other-seeds.md) that seeds 0 to 99 pass.

**Cause.** Unverified: `compute_offset` uses intervals that pauses have widened in one direction.

**Fix.** None was tried, and there is no expected failure yet. `SIMULATION_SEEDS=91..92` shows it.
