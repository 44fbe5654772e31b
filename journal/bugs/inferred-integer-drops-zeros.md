# `$1::text` lost leading zeros after `$1::bigint`

BOOK11, found by an independent model tester.

**Symptom.** With a `UNION ALL` over a `bigint` and a `text` column, debtors whose ID starts with 0 were approved.

**Cause.** PostgreSQL gives a parameter the type of its first use.

**Fix.** Each use of `$1` becomes a parameter of its own, whose type is inferred with NULL in place of the others. That also covers `citext` after
`text`.

**Rejected.** Sending `text` whenever the query accepts it, which loses the index of a `char(n)` column.

**Test.** `test_each_use_of_the_id_has_its_own_type`, in `clients/python/tests/test_borrower_id_format.py`; `query_is_split_only_at_its_parameter`.

**Cost.** One more round trip in the health check for each further use. The server no longer matches an expression with `$1` in `GROUP BY` to its copy
in the select list; write the column's number.
