# A table that only excludes loans needed a probe

A regression from the fix of BOOK18, found by an independent model tester.

**Symptom.** A query with `EXCEPT ALL`, or with `NOT EXISTS` over a `UNION ALL` that had an empty branch, was an outage. The error asked for a probe
whose only loan is in the excluded table, which has no debt.

**Cause.** Every member of an `Append` node counted as a source of loans.

**Fix.** The excluding input of an anti join or of `EXCEPT` is skipped. So is the negated subplan of `NOT IN`, with which a second model tester got the
same outage as soon as one of the excluded tables had a row.

**Test.** `test_table_that_only_excludes_loans_needs_no_probe`, in `clients/python/tests/test_postgresql.py`.

**Cost.** None.

**`<> ALL`.** PostgreSQL 15 omits that operator from a plan. Such subqueries count as exclusions if the text of the query and its views has one `<> ALL` for each condition without an operator.
The same test covers it.

On PostgreSQL 17, a plan has `NOT (ANY (…))` for `NOT IN`, which was refused. The test was run once against 17.10.
