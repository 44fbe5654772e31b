# A change of templates restored or doubled budgets (BUDGET2)

**Found by** an independent model tester.

**Symptom.** Siblings with and without the template `9{9}` beside `b-9{9}` each granted the whole budget. Removing that template restored spent budgets, as did the upgrade from `0012-000036` to `12-36`.

**Cause.** A budget's peak carries its level across a change of schemes, under a key that was meant to be the same in every revision. That key kept literal letters, and the zeros of all numbers but the first.

**Fix.** The peak's key is now the ID's fields without any zero before a digit, which no template affects. A query also reads the peaks that its spellings had in earlier releases or as free-form IDs. No stored format changes.

**My first fix had only that,** and one rerun of the reproduction granted two checks of three. The peak has a level and no jobs, so a job that reaches both siblings counts twice (inferred, since that run kept no trace).
So the bucket's own key is now the ID's fields too, unless only a literal tells it from another borrower's. A bucket under the former key is copied at its next query.

**Rejected.** Only the digits would need no second read, but IDs such as `AAAAA9999A` then fall into under 10,000 classes, and a change would exhaust most budgets.

**Cost.** One to three more reads of the index for an ordinary query. After a change, `b-102` inherits the level of `b-12`. What remains: while siblings differ in padding, or in a literal that a key needs, they have two buckets. A job that reaches both then counts twice, and a fence covers only one.

**Tests.** `borrower_has_one_budget_through_every_change_of_templates`, which I saw fail with the former key, and `job_that_reaches_agents_with_different_templates_costs_one_unit`.
