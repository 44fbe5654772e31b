# A change of literals restores the budgets of 28eb9ef9 at a new agent

Found by an independent model tester. **It is open.**

**Symptom.** `b-12` used its 3 checks under 28eb9ef9. After the upgrade, `c-#{1,9}` replaced `b-#{1,9}`, and one agent lost its disk and caught up. `c-12` then got three more verdicts. So it did without any fault if the template was published during the upgrade's stop.

**Cause.** 28eb9ef9 stored a budget under a keyed hash of a text with the literals, `b12`. An agent derives that text from `data/first-id-format`, which has the schemes at that directory's first start with this release. Siblings do not exchange the file.

**Attempts.**

| Option | Result |
|---|---|
| Give the new agent its sibling's file | Tried by hand on processes: the tester's scenario then gets only 424. It is now an upgrade step. |
| Let the catch-up copy it | Not built. It needs a new message, a format that changes while the agent runs, and a rule for siblings whose files differ, since a file has no age. That was too large a change to test before the release. It would not cover a change during the stop. |
| Derive the former text without the file | Impossible: the stored hash does not show the literals. |

**Extent.** A submitter gets at most one more budget for each borrower, and only within `window_seconds` of the upgrade. Queries that this release has counted are not affected.

**Test.** `reduced_key_of_release_28eb9ef9_is_read_if_the_first_start_follows_a_change_of_literals` is expected to fail. It covers the derivation of the keys, and runs no process.
