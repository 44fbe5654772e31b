# `DISTINCT` counted two equal loans as one

Found by an independent model tester.

**Symptom.** A query with `SELECT DISTINCT`, or with `UNION` without `ALL`, approved a debtor who had two loans with the same amounts.

**Cause.** The manual asked for `UNION ALL`, but nothing enforced it, and a probe with one loan cannot show it.

**Fix.** The health check follows the amounts through the query's plan, and refuses a node that merges rows by them and the borrower alone.
The plan does not say whether a further column identifies a loan, so any other merge of amounts, also in a materialized `WITH` query, needs
`allow_distinct_by_loan`. A function needs [`allow_opaque_sources`](sum-in-query.md).

**Rejected.** Refusing every `DISTINCT`. With the loan's ID it is the right way to count a joint loan once, and the planner adds one for `IN`.
A unique index is no evidence either: it can be that of the customers, and a table of joint loans has none on the loan.

**Test.** `test_query_that_merges_equal_loans_needs_their_id` and `test_distinct_in_a_materialized_with_query_is_refused`, in
`clients/python/tests/test_postgresql.py`.

**Second find.** Another model tester got debtors approved with `EXCEPT`, which now counts as a merge, and with a materialized view, which now needs
`allow_opaque_sources`: `test_except_without_all_is_refused` and `test_distinct_in_a_materialized_view_is_refused`.

**Cost.** Such a query must be corrected or declared before the upgrade; `bulwark book check-database` shows it.

**Third find.** A `UNION` of balances alone passed, since a single column was taken for a loan's ID. It needs the setting too: `test_union_of_balances_alone_is_refused`.

**Fourth find.** A model tester got debtors approved with three more forms, which now need the setting: `test_constant_row_count_or_recursion_hides_no_merge`.

| Form | Cause | Fix |
|---|---|---|
| `SELECT 0, 0, 0 UNION ...` | Above a `UNION`, a plan shows the first branch's output, which had no column. | A merge above or within a branch whose columns are hidden by constants counts. |
| `GROUP BY` with an unused `count(*)` | Any `count` exempted the group. | Only a `sum` does. A correct `balance * count(*)` is now refused too. |
| A recursive `UNION` | A plan does not show its `ALL`. | It counts as a merge if it returns amounts and any source has a `UNION` without `ALL`. |

**Fifth find.** An independent model tester got a debtor approved with `GROUP BY ROLLUP`, for which a plan has `Grouping Sets` and no `Group Key`. Such a node needs the setting too: `test_grouping_sets_need_a_declaration`.
