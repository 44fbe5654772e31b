# Floats were rounded to six digits, or failed their borrower

BOOK35 and the PostgreSQL part of BOOK39, found by an independent model tester.

**Symptom.** With `extra_float_digits = 0`, a `real` balance 40 cents above the limit was approved. With the default, 2100.30 in a `double precision`
column times 100 failed its job.

**Cause.** Amounts were cast through text, whose digits depend on that setting and include the error of a binary fraction.

**Fix.** Each transaction sets `extra_float_digits`. A `double precision` amount is cast to `numeric`, which keeps the 15 digits that the type
guarantees. The largest amount has 11, so a real fraction of a cent still fails.

**Test.** `test_float_is_read_with_the_precision_of_its_type`, in `clients/python/tests/test_postgresql.py`.

**Cost.** An expression in the select list can be evaluated twice.
