# A view with a deep plan was refused

**Found by** an independent model tester, in a change that was never released.

**Symptom.** A view with 66 joins failed in both modes with "the output of EXPLAIN is invalid or nested too deeply".

**Cause.** The JSON parser stops at 128 levels, two for each node of a plan, and the failure of an estimate refused the book.

**Fix.** An estimate only selects among queries with equal results, so it is now optional. Without one, a snapshot uses no index, and a read looks up each loan.

**A deep definition.** A stored tree with over 300 levels, such as a sum of 150 terms, was refused in both modes too, although 28eb9ef9 accepted it. The limit protected a stack of 2 MiB.
Definitions are now read only on a thread with 256 MiB of address space for its stack, and the limit is 65,536 levels. The server's default `max_stack_depth` refused a chain of 7,000 operators, which would have about 14,000.

**Tests.** `relation_with_a_deeply_nested_plan_is_usable` and `relation_with_a_deeply_nested_definition_is_usable`. I saw both fail without their fixes.
