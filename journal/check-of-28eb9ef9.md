# The fixes of the bugs of 28eb9ef9, and their checks

## The testers' scripts

Independent model testers had shown each bug of 28eb9ef9 with a script on separate processes. The 139 scripts of all sections but LOAD ran on a development build of b9d2ce8d,
with one core each on a saturated host. 131 passed. These did not:

| Bug | Result |
|---|---|
| LEDGER2, DEPLOY14 | The set-up failed. Both passed when run again on four cores |
| CLAIM23 | The set-up is too slow on this build, so only its unit test shows [the fix](bugs/deleted-holds-stall-shard.md) |
| LEDGER10 | Fails as written, since keeping live jobs needs `--not-rolled-back`. A copy with that option passed. [Why](bugs/intact-recovery-loses-live-jobs.md) |
| STALL9 | [Partly open](bugs/former-slow-members-block-eviction.md) |
| STALL10, STALL13, TOOL5 | Open |

A script is one trigger. Each bug's entry names the cases that remain, and the LOAD bugs are all open.

## New testers

| Testers | Build | Time each | Finds |
|---|---|---|---|
| Three: the core, the clients and connectors, the operator's tools | 28eb9ef9 | 35 to 50 minutes | 18 reports, some of one cause. Five were wrong approvals: three of PostgreSQL books and two of holds |
| Five, who read the fixes and tried to break them | The first fixes | 10 to 25 minutes | 23 bugs, about 16 of them caused by a fix |

The worst regressions were a `citext` comparison that hid debt, a budget key that voided a fence, an expired hold that returned, and a recovery that gave one job a success and an expiry.
Three of the 23 are open: [branches of one table](bugs/branches-of-one-table-share-a-mean.md), the [exclusion of a hung disk](bugs/hung-disk-is-never-excluded.md), and a [short cut in a group of three](bugs/jobs-stay-at-group-that-cannot-finish.md).
Several others are only narrowed, as [Known issues](../docs/known-issues.md) says.

## Not done

- No tester has read the fixes of those 23 bugs. Since the first fixes caused so many, these are the best lead.
- Many new tests were not run without their fix. Each entry says whether its test was.
- Several open bugs have no expected failure, among them the expired hold that returns after two restarts.
- The 10,000 seeds of the holds' model and of the mixed simulation were not run on the final code.
- Nothing ran on more than one machine. The cost of the second sync of the journal for each contribution is not measured.
- For the imported shard, the simulator keeps one key for each group index, so its check of P5 no longer compares duplicates. The expected failure `lossier_members_of_a_lossy_network_are_replaced_and_return` accepts more failures than it did.
