# A slow source gave valid borrowers a signed failure

BOOK34, found by an independent model tester.

**Symptom.** With a query of 0.6 s for every ID and five checks a second, 47 of 120 jobs failed with `input_out_of_range`.

**Cause.** The borrower was blamed once two attempts had found the probes, even if the wait for a connection had left its statement no time.

**Fix.** Each repeated attempt first runs the same statement for a probe. The borrower is at fault only if its statement then fails in two attempts,
or if it has run 0.75 s longer than each of at least two such controls. Anything else is an outage.

Repeated attempts also multiplied the load of a server that was slow for everyone. An attempt is now overdue only 300 ms after the time that the health check
measured for a probe.

**Test.** `test_overloaded_source_blames_no_borrower` and `test_lookup_that_is_as_slow_as_the_probes_is_not_repeated`, in
`clients/python/tests/test_postgresql.py`.

**Cost.** One more statement in a repeated attempt. On a slow server fewer attempts fit a lookup, so from about 0.3 s for each statement, a borrower whose own
statement hangs gets an outage instead of a signed failure.
