# The aliases t1 and t2 hid a debt

A regression from [resolving a column's alias](column-name-gives-other-borrowers-debt.md), found by an independent model tester.

**Symptom.** With a partitioned `loans t1` and `t1.ssn::text = $1 OR t2.tax_id = $1`, the debtor `012345678` was approved. A query for each loan's latest date was refused.

**Cause.** To find the partitions of `t1`, all final digits were removed from each alias. So `t2` matched, the partition `t1_1` did not, and the column had the wrong table's type.

**Fix.** Only the suffix `_N`, which PostgreSQL adds, is removed.

**Test.** `test_numbered_aliases_hide_no_debt_of_a_partitioned_table`, in `clients/python/tests/test_borrower_id_format.py`.

**Cost.** None.
