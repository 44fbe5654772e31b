# Only the first value of `lag_query` counted

A wrong verdict, found by an independent model tester.

**Symptom.** With a row for each materialized view and no `max`, a current first row hid a view that was three days old, and new debtors were
approved.

**Cause.** Further rows and columns were ignored.

**Fix.** Anything but one row with one column is an outage that names the count.

**Test.** `test_lag_query_must_return_one_number`, in `clients/python/tests/test_postgresql_currency.py`.

**Cost.** None.
