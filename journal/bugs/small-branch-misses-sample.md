# A small UNION branch of a large table missed the sample (SOURCE11)

**Found by** an independent model tester.

**Symptom.** Beside 500,000 mortgages of the same table, 100 business loans were in dollars in both views. The book was accepted, and a debtor was approved. Release 28eb9ef9 does the same.

**Cause.** The sample took 8 MB of the table's pages before the branch's condition, and a branch with under ten amounts is not checked.

**Fix.** A branch with under 1,000 rows in that sample gets one of its own: the 1,000 rows with the least hash of their ID, or all. One lookup of those IDs then removes the loans of earlier branches, so a branch of co-borrowers still needs no means.
A branch whose sample is complete gets its new loans at each read, as in a small table.

| Option | Why not (none was built) |
|---|---|
| The branch's first 1,000 rows | The oldest loans can be nearly repaid, which refuses a correct book |
| `EXCEPT` the earlier branches | It hashes or sorts the whole book for each small branch |
| A column with the branch in the snapshot's own query | The book would come from rewritten text, which a role may be unable to run |

**Tests.** `wrong_unit_in_a_small_branch_of_a_large_table_is_refused` was the expected failure. `small_branch_of_a_large_table_that_gets_a_wrong_unit_is_refused_at_once` covers reads. Both fail without the fix. See `correct_branches_of_a_large_table_are_accepted` for the opposite error.

**Cost.** Each small branch adds one scan of its table to a snapshot, unless an index serves its condition. For 100 of 20 million loans that took 1.1 to 1.4 s of a snapshot of 40 to 54 s, on three busy cores. In three alternating runs, snapshots took 29.5, 36.2 and 31.5 s, against 38.1, 34.8 and 39.7 s for the former agent, so the noise is larger. With snapshots alone, the lookup can take a scan for each branch too.
The first version's lookup took 6.6 s as one join, and then 1.8 s by single loans, since the plan of an empty operand started parallel workers for each loan. Without those, 100 loans of a million take under 5 ms.

**Replaced.** With inlined reads, or in a large table, a new loan joined its mean only at the next snapshot. The agent now [takes no samples](postgresql-unit-of-one-branch.md#one-invariant-for-every-shape).
