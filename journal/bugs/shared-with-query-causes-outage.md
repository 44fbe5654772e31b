# A `WITH` query that `UNION` branches share caused an outage

A regression since b509b2b, found by an independent model tester.

**Symptom.** If both branches of a `UNION ALL` joined one `WITH` query, no set of probes confirmed either branch.

**Cause.** The plan has the `WITH` query as a child of the `Append` node, so its rows counted as those of another branch.

**Fix.** Only the node's inputs count as branches.

**Test.** `test_union_branches_can_share_a_with_query`, in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** None.
