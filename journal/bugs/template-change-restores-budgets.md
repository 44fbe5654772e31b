# A change of templates restored or doubled budgets (BUDGET2)

**Found by** an independent model tester.

**Symptom.** Siblings with and without the template `9{9}` beside `b-9{9}` each granted the whole budget. Removing that template restored spent budgets, as did the upgrade from `0012-000036` to `12-36`.

**Cause.** A budget's peak carries its level across a change of schemes, under a key that was meant to be the same in every revision. That key kept literal letters, and the zeros of all numbers but the first.

**Fix.** The peak's key is now the ID's fields without any zero before a digit, which no template affects. A query also reads the peaks that its spellings had in earlier releases or as free-form IDs. No stored format changes.

**Rejected.** Only the digits would need no second read, but IDs such as `AAAAA9999A` then fall into under 10,000 classes, and a change would exhaust most budgets.

**Cost.** One to three more reads of the index for an ordinary query. After a change, `b-102` inherits the level of `b-12`. What remains: a fence names a bucket, so a fenced sibling with another key can still spend its fixed share until the two exchange their journals.

**Test.** `borrower_has_one_budget_through_every_change_of_templates`. I saw it fail with the former key.

## Queries that 28eb9ef9 has counted

A second model tester spent a budget under `es9{8}A`, upgraded, changed the template to `9{8}A`, and got a second budget. That release's peak has the former literals in its key, and only the present ones were tried.
An agent now stores the schemes of its first start in `data/first-id-format`, and after a change also reads the peak of the ID's fields between those literals. Test: `reduced_key_of_release_28eb9ef9_is_read_after_a_change_of_literals`.
An agent whose first start already has other literals, or that has lost the file, still misses those queries: a hash does not show them.
