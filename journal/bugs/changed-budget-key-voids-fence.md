# A changed budget key voided a fence

**Found by** an independent model tester, in a fix of [BUDGET2](template-change-restores-budgets.md) that was never released.

**Symptom.** With the IDs `b-#{1,18}`, an agent granted 3 of 3 checks and fenced its stopped sibling. After the upgrade from 28eb9ef9, or after a revision that added a scheme, the two granted 3 more.

**Cause.** That fix moved the bucket's key from `b-7` to `7`, and back once another scheme had the same fields. A fence names a key, so the sibling spent its share. A former bucket is copied only into an empty one, so that one charge then hid the other three.

**Fix.** The change is undone: the key is the ID's key text, as in 28eb9ef9. The peak still carries a level across a change of templates.

**Test.** `budget_key_is_that_of_the_key_text`. I did not run it without the fix.

## A revision that changes the key text

**Symptom.** A new shortest template or padding still moved the bucket. No earlier fence covered the new one, and a job that reached siblings on both revisions cost two units.
Concurrent jobs at such siblings exceeded the budget, since the release of a charge read only its own bucket. All three were shown at the journal's interface, not on processes.

**Fix.** A fence names the reduced key, which no template changes, and the fenced agent also tests the former reduced keys, and the bucket's key for a fence of 28eb9ef9.
The index entry of a reduced key lists the bucket keys that were charged under it, with their schemes. Every decision merges the buckets that the borrower has under other schemes. The log is unchanged.

**Failed attempt.** Merging every listed bucket added up the charges of different borrowers, such as `b-12` and `c-12`, and failed `budget_continues_after_a_return_to_a_former_format`.
So two keys under one set of schemes switch the merge off, and only the peak applies, as before.

**Tests.** `fence_covers_the_borrower_after_a_change_of_its_key`, `concurrent_jobs_at_siblings_with_different_keys_share_one_budget`, `job_at_siblings_with_different_keys_costs_one_unit`,
and `job_that_reaches_agents_with_different_templates_costs_one_unit`, which was an expected failure. Each fails without the fix. `change_of_a_key_restores_no_share` passed before too.

**Cost.** About 25 bytes of index for each budget. Each further key that is tested adds up to 0.4% of false matches.

**Still open.** Beside such a similar ID, concurrent jobs at siblings on two revisions exceed the budget: `concurrent_jobs_beside_a_similar_id_share_one_budget` is expected to fail.
The same holds, by reading, for charges of 28eb9ef9 and those that a sibling got by a scan of the index, which have no listed key.

## That fix refused similar IDs

**Symptom.** An independent model tester fenced `b-12`, and the fenced agent refused the first check of `b-102` while its sibling was down. Release 28eb9ef9 granted it.

**Fix.** A fence has both keys of a budget, and the hashes of the schemes under which its keys were derived. The reduced key counts only if one of those differs from the fenced agent's.
Each hash is stored beside its complement, so the union of two filters is still a bitwise OR, and no false match can hide other schemes. A filter of 28eb9ef9 is read as it is, and is repeated to the new length in a union.

**Tests.** `fence_covers_no_other_borrower_with_the_same_reduced_key` was an expected failure. `borrower_with_the_reduced_key_of_a_fenced_one_gets_its_own_fence`, `filter_shows_each_format_that_differs_from_the_callers` and `filter_of_release_28eb9ef9_keeps_its_keys_in_a_union` cover the other direction. The tester's script fails without the fix, and passes with it.

**Cost.** A fence has 2,056 bytes instead of 1,024, and so holds as many budgets as before. A fence from other schemes still covers similar IDs, since a revision can have made one the other.

## A fence of 28eb9ef9 was void after a new template

Another model tester got a fourth verdict of three that way, since such a fence has only the former key. The first fix let it count as having every format, and tested a fence from other schemes for the keys that the borrower had under fewer templates.
The test is `fence_of_release_28eb9ef9_covers_the_borrower_after_an_added_template`, which was not run without the fix. The tester's script passes.

## That fix missed a replaced template, and refused similar IDs

**Symptom.** An independent model tester replaced `b-#{1,9}` by `c-#{1,9}` after the upgrade, and `c-12` got a fourth verdict of three. And once a fence of 28eb9ef9 was extended by `b-34`, the first check of `b-304` was refused, under unchanged schemes.

**Cause.** The former keys came only from the present templates. The union with a filter of 28eb9ef9 had every format, so the reduced keys of all later fences counted.

**Fix.** Such a filter has no formats again. Every fence is tested for the inherited keys, and for the keys under the schemes in `data/first-id-format`, except those that a borrower has now. No format changes.

**Tests.** `fence_of_release_28eb9ef9_covers_the_borrower_after_a_replaced_template`, `later_fence_beside_one_of_release_28eb9ef9_covers_no_similar_id` and `key_under_a_replaced_template_is_listed_unless_a_borrower_has_it`.
The first two fail without the fix. The tester's script passes in all its modes. `filter_of_release_28eb9ef9_keeps_its_keys_in_a_union` has its assertion from before the first fix again. No further tester has tried this fix.

**Cost.** Each former key adds up to 0.4% of false matches, now also under unchanged schemes.

**Still open.** An agent knows no template that was replaced before its first start with this release, so it cannot derive that key: `fence_of_release_28eb9ef9_covers_the_borrower_after_an_unrecorded_template` is expected to fail.
That was shown at the journal's interface, not on processes, and no fix was built. By reading, the fence is also void if the borrower's former key text is another borrower's under the new schemes.

## That fix missed a change of padding

**Symptom.** An independent model tester replaced `9{9}` by `#{1,9}` after the upgrade, and `000000012` got a fourth verdict of three. After `b-9{6}` became `c-#{1,9}`, the whole budget that 28eb9ef9 had counted was not read either.

**Cause.** The keys under the first schemes came from the present field text, `12`, which `9{9}` does not match.

**Fix.** The first number gets as many leading zeros as each former template needs.

**Tests.** `key_under_a_template_with_other_padding_is_listed` and `reduced_key_of_release_28eb9ef9_is_read_after_a_change_of_literals_and_padding` fail without the fix. The tester's scripts pass for both changes. No further tester has tried this fix.

**Still open.** By reading, a change of padding in a later number than the first is not followed.

## Shares from before and after a change are not added (open)

An independent model tester got 7 verdicts of 6 with sequential checks. The submitter had checked `b-102`, one agent granted `b-12` alone, and its sibling granted `c-12` alone after the change.
With two borrowers under one reduced key, no digest tells which keys are aliases, so only the peak applies, and that is one bucket's level.
Adding all of the group's buckets would charge each borrower for the other's queries, which `borrowers_with_one_reduced_key_keep_separate_charges_after_a_revision` forbids. No fix was built.
`shares_under_two_keys_are_added_beside_a_similar_id` is expected to fail.
