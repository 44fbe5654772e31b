# STALL11: jobs expired or were refused beside an idle group

**Found by** an independent model tester, on processes, in three ways. In each, a group kept its work although it could finish none.

| The group has | Cause | Fix | Test |
|---|---|---|---|
| No three members that hear each other | The coordinator counted the members that it hears itself | Renewals and offers need three that all hear each other | `group_without_three_connected_members_lets_its_rows_lapse_and_is_unavailable` |
| Neither stock nor production | The leader's test of availability ignored both, unlike the directory's | Both use `accepts_leases` | `group_with_neither_stock_nor_production_is_unavailable` |
| Three clocks that are ahead | A group that had released the job still kept it from the submitter's own group | That group counts as unavailable for the job | `released_job_gets_its_submitters_group_only_after_an_evaluation` |

The first and the third test failed without the fix. The second was not run without it.

**A wrong first idea** was to skip every group that has released the job. A submitter can cause a release, by an input that the members cannot read, and would so reach
[its own group](refunded-job-yields-verdict.md) at will. Such a release costs no attempt, so only releases that cost one count.

**Cost.** New checks still go first to a group with wrong clocks, which costs each an attempt and a unit of query budget.

## A regression of the first fix

**Found by** a second model tester. A group without three connected members offered nothing, so the leader refused its rows at once, whatever time they had left.
With two members down and a cut of 2 s between two others, 28 to 34 of 80 checks with 15 s timeouts got 429, and at most one at 28eb9ef9.

**Fix.** Such a group still offers its stock, with `max_lease_count` 0. While no group is available, the scheduler sees every group that reports, so rows wait for one that has stock or has just had a batch.
Showing it always was rejected: a dead group would lower the scheduler's mean stock and shorten its rotation for good.

**Tests.** `a_check_waits_while_the_only_group_has_stock_and_accepts_no_lease`, and the first test above. Both failed without the fix. On processes, all 320 checks then succeeded across three cuts of 2 and 6 s, two of them at the coordinator.

**Cost.** If the cut lasts, a check gets its 429 at its cut-off instead of at once.
