# A list of IDs was taken for a merge of loans

A regression since b509b2b, found by an independent model tester.

**Symptom.** These correct queries were refused for "a DISTINCT, a GROUP BY or a UNION", so checks were incomplete.

| Form | Cause | Fix |
|---|---|---|
| `IN (SELECT $1, ... UNION ALL ...)` | The planner deduplicates the subquery, whose first branch has constants. | That counts only if the query or its views have a clause that merges rows. |
| A materialized `SELECT $1 UNION SELECT alias ...` | The column that the constant hides counted as an amount. | A branch that hides only the ID does not count. |
| A recursive `UNION ALL` with `'credit union'` | The keyword matched in a string. | Strings are skipped, unless the source has a backslash or a dollar quote. |

**Test.** `test_list_of_ids_or_keyword_in_a_string_is_no_merge`, in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** None.

**Open.** A materialized `WITH` query that returns a key of a recursive `UNION` is still refused: `test_with_query_can_return_the_key_of_a_recursive_union`, an expected failure. A plan does not show which of its outputs are amounts, and a wrong guess would hide debt, so no fix was tried. Omit the key from its columns, or set `allow_distinct_by_loan`.
