# A changed budget key voided a fence

**Found by** an independent model tester, in a fix of [BUDGET2](template-change-restores-budgets.md) that was never released.

**Symptom.** With the IDs `b-#{1,18}`, an agent granted 3 of 3 checks and fenced its stopped sibling. After the upgrade from 28eb9ef9, or after a revision that added a scheme, the two granted 3 more.

**Cause.** That fix moved the bucket's key from `b-7` to `7`, and back once another scheme had the same fields. A fence names a key, so the sibling spent its share. A former bucket is copied only into an empty one, so that one charge then hid the other three.

**Fix.** The change is undone: the key is the ID's key text, as in 28eb9ef9. The peak still carries a level across a change of templates.

**Rejected.** Testing the fence and merging the buckets for every key that a borrower may have had. That changes how all budgets merge, and there was no time to test it.

**Still open.** A revision that changes the key text itself still moves the bucket, with the same effect on a fence (inferred from the code). A job that reaches siblings with different key texts costs two units, so `job_that_reaches_agents_with_different_templates_costs_one_unit`, which came with the undone change, is an expected failure.

**Test.** `budget_key_is_that_of_the_key_text`. I did not run it without the fix.
