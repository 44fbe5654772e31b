# A view with a deep plan was refused

**Found by** an independent model tester, in a change that was never released.

**Symptom.** A view with 66 joins failed in both modes with "the output of EXPLAIN is invalid or nested too deeply".

**Cause.** The JSON parser stops at 128 levels, two for each node of a plan, and the failure of an estimate refused the book.

**Fix.** An estimate only selects among queries with equal results, so it is now optional. Without one, a snapshot uses no index, and a read looks up each loan.

**Not changed.** A stored definition with over 300 levels of nesting is refused in both modes.

**Test.** `relation_with_a_deeply_nested_plan_is_usable`, which I saw fail without the fix.
