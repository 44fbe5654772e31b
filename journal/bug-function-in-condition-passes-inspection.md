# A function in a condition passed the query inspection

A lead of an independent model tester.

**Symptom.** A query with `WHERE has_net_debt(borrower)` was accepted, although that function has a `SUM` in which a credit offsets debt.

**Cause.** Only a plan's outputs and scans were searched for functions, and `IMMUTABLE` was trusted, which the server does not enforce.

**Fix.** A function in a condition, or an `IMMUTABLE` one, is opaque if its source names a table that the transaction has locked.

**Test.** `test_function_that_reads_a_table_in_a_condition_is_opaque`.

**Cost.** Such queries need `allow_opaque_sources`.

**Open.** The planner replaces an `IMMUTABLE` call that has only constant arguments with its result, so no plan shows it.
`test_immutable_function_of_the_id_alone_is_opaque` is expected to fail. Such a function also passes if it reads tables only through a view or another function.
