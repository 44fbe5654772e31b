# An indexed subquery made the snapshot quadratic

SOURCE16, found by an independent model tester.

**How it showed.** A view with a correlated subquery over 200,000 loans never loaded, although the server reads it in a second.

**Cause.** Snapshots turned all indexes off, so that a damaged one hides nothing. A subquery then scans its table for each loan.

**Fix.** Indexes stay off unless that plan costs over 50 scans of its tables, or a function has a query that the plan does not show. The collation versions of the indexes are then checked in both modes.

**Test.** `plans::snapshot_does_not_scan_a_table_for_each_loan` counts the rows that the server reads. Seen to fail with the mirror of 28eb9ef9.

**Cost.** A snapshot of such a view does not correct what a damaged index hides.

## Two wrong estimates

Another independent model tester had the same outage twice.

- Over a partitioned table or a `UNION ALL` view, `EXPLAIN` shows a shared subquery only below the first partition. The others' costs, which include all of its runs, counted as plain scans.
- Under two conditions on expressions, the planner expected 5 of 200,000 loans, and so five runs of the subquery.

**Fix.** The plan's shape decides: indexes are on if a table is read in a subquery that is not hashed, or on the inner side of a nested loop over a large table. The costs remain for a loop over a small materialized table. At first they did for a large one too, and a further tester showed a plain join with two underestimated tables: `snapshot_of_two_underestimated_tables_joins_them_by_an_index`.

**Tests.** `snapshot_of_partitions_does_not_scan_a_table_for_each_loan` and `snapshot_of_underestimated_loans_does_not_scan_a_table_for_each`.

**Cost.** The planner may now use indexes for any view with a correlated subquery, also of a small table.
