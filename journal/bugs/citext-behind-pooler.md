# Behind PgBouncer, a `citext` column was compared as `text`

BOOK10, found by an independent model tester.

**Symptom.** After an agent's restart, a debtor whose row had another case was approved.

**Cause.** The driver looked the type up with a named statement, which stayed on the pooled backend. The next process got SQLSTATE 42P05, and every
error of class 42 meant "use `text`".

**Fix.** The inference returns `pg_typeof($1)::oid`, so the driver prepares nothing. Only the errors of an undetermined type select `text`.

**Test.** `test_citext_column_behind_a_pooler_ignores_case`, in `clients/python/tests/test_borrower_id_format.py`.

**Cost.** None.
