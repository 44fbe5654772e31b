# A reload that attached a partition hid debt

Found by an independent model tester. Release b509b2b has it too.

**Symptom.** One transaction deleted a product's former batch of loans and attached the new one as a partition. The probe was in another partition.
In 60 reloads, 3 of 5,935 checks of debtors were approved. A standby and a function gave similar counts.

**Cause.** `ATTACH PARTITION` waits for no reader. A statement that was planned before the commit took its snapshot after
it: the old rows were deleted, and the new partition was not in the plan.

**Fix.** A lookup reads its tables' rows of `pg_inherits` before and after its statement, and is repeated if they differ. After the first read it takes a
new lock, which makes the backend update its cache.

**Test.** `test_partition_that_is_attached_between_plan_and_snapshot_is_read`, in `clients/python/tests/test_postgresql_reloads.py`.

**Cost.** With partitions or child tables, two catalog reads in the lookup's round trip. Their time was not measured.

**Not covered.** Neither case has been reproduced. The server invalidates caches just after a commit becomes visible, and can be descheduled in between.
A plain table's first child is watched only from the next health check.
