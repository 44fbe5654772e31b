# A join with a UNION ALL view hid a debt

**Found by** an independent model tester.

**Symptom.** A view's second branch cast a numeric ID to text. Its join with a text column of IDs was accepted, and the debtor `012345678` was approved.

**Cause.** A join condition above an `Append` node shows only the first branch's expression. The nested-loop plans, by which the branches were accepted, show each branch's, but their joins were not checked.

**Fix.** The joins of those plans are checked too, so the query is refused with its cause.

**Test.** `test_join_is_checked_for_each_union_branch`, in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** None.
