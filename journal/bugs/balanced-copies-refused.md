# An address that balances two copies refused most checks

A regression from the fixes of BOOK7 and BOOK8, found by an independent model tester.

**Symptom.** Behind a round-robin proxy for two databases, with `lag_query`, 159 of 200 checks were refused. b509b2b refused none.

**Cause.** A lookup had to reach the system identifier of the last health check, and each connection to another one closed all older connections.

**Fix.** With `lag_query`, which each transaction runs, another system identifier is no replacement. Another timeline of the same system still is.

**Test.** `test_address_can_balance_copies_that_have_a_lag_query`, in `clients/python/tests/test_postgresql_currency.py`.

**Cost.** Such an address needs `lag_query`.
