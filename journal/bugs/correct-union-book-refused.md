# A correct UNION book was refused for rows that its branch omits

**Found by** an independent model tester, as a regression of the fix of [SOURCE11](postgresql-unit-of-one-branch.md). No release has it.

**Symptom.** The view was `accounts UNION ALL credit_lines WHERE kind = 'line'`. When 30 of 200 lines became mortgages under the same ID, and their old rows stayed, the bank was missing from every check. New snapshots were refused too.

**Cause.** The sample of a table's sole branch had all IDs of that table, with the amounts of the book, which were now the mortgages'.

**Fix.** A snapshot applies the branch's condition. That left the reads, which still added each changed row of the table to the branch, so the book was discarded and copied again.
Each read now asks the server for the branch of each changed loan, and a loan that leaves a branch leaves its mean.

**Test.** `loan_that_leaves_a_branch_leaves_its_mean` requires the right answer without a new snapshot, and then a valid snapshot. It fails without the fix of the reads.

**Cost.** A read with changes runs one more lookup for each branch of a table that has a complete sample. With 30 such tables, the server took 3 ms instead of 1.3 ms, and 110 ms instead of 23 ms for a connection's first read. Unless reads go by single loans, or in a table with no complete sample, a sampled loan that changes its branch can still cause one snapshot.
