# TEST2: the simulated overload tests omit a failing case

**Found by** a model's review of the tests.

**Symptom.** With ledger links at 25 Mbit/s and timeouts of 60 s, the run exceeds the simulator's limit on messages. The tests also run one seed, and exempt
jobs that are not saved in the first 6 s.

**Cause.** Not isolated.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `overload_of_faster_ledger_links_with_the_longest_timeout_is_refused` in `crates/simulator/tests/overload.rs` is expected to fail. The other omitted
case, full worker links at the default timeout, passes as `overload_of_the_triples_is_refused`.
