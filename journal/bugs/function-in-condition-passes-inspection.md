# A function in a condition passed the query inspection

A lead of an independent model tester.

**Symptom.** A query with `WHERE has_net_debt(borrower)` was accepted, although that function has a `SUM` in which a credit offsets debt.

**Cause.** Only a plan's outputs and scans were searched for functions, and `IMMUTABLE` was trusted, which the server does not enforce.

**Fix.** A function in a condition, or an `IMMUTABLE` one, is opaque if its source names a table that the transaction has locked.

**Test.** `test_function_that_reads_a_table_in_a_condition_is_opaque`.

**Cost.** Such queries need `allow_opaque_sources`.

**Second fix.** The planner replaces an `IMMUTABLE` call that has only constant arguments with its result, so no plan shows it. A function also passed if it read through a view or another
function, or had a SQL-standard body, whose `prosrc` is empty. And a comment or a parameter with a table's name was refused. Now the agent follows the calls in the text of the query, its views and
its functions. A function is opaque if it or a callee names a relation in a `FROM` clause, has `EXECUTE`, or is in a scripting language.
`test_immutable_function_of_the_id_alone_is_opaque`, and `test_function_in_a_condition_is_opaque_if_it_reads_a_relation` in `clients/python/tests/test_postgresql_inspection.py`, show that.
It costs a catalog query for each level of views and calls in a health check.
