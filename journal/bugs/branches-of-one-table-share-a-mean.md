# Two UNION branches of one table share a mean (SOURCE11)

**Found by** an independent model tester.

**Symptom.** Both branches selected from `accounts`, by product, and the 100 business loans of 1,100 lacked the factor 100 in both views. The book was accepted, and a debtor was approved. Release 28eb9ef9 does the same.

**Cause.** A loan is assigned to a branch by the table and the expression that supply its `loan_id`. The sample has that table's IDs without the branch's condition, so such branches are one.

**Fix.** The lineage records the `UNION` operands through which each origin of `loan_id` passes. For each origin, the agent rewrites the views' text so that the opposite operands are empty, and asks which sampled and which changed loans remain.
The server so evaluates the branch's condition, wherever that is. A loan counts for the first branch that has it, so a branch of co-borrowers refuses nothing.

| Option | Why not |
|---|---|
| Write each condition from the stored tree, or take it from a plan's filters | It misses a condition on a joined table of products |
| Turn the later `UNION`s into `EXCEPT` | No parsing of operands, but no condition on `loan_id` passes through it |
| Look a new loan up only if reads go by single loans | Built first. The planner preferred the other strategy for 90 loans, so the test's new branch went unchecked. |
| Refuse the book if the role cannot run the text | It refuses correct books with a branch of co-borrowers |

**Tests.** `wrong_unit_in_one_of_two_branches_of_one_table_is_refused` was the expected failure. Three more tests of `units` cover nested views, joins, `WITH`, new loans and privileges. All four fail without the division.

**A model tester's four further shapes.** Rows that a branch omits diluted its mean, so a table's sole branch is now rewritten too. Two views with one name made the text invalid, so the server now reads those itself. Each has a test in `units`, which was not run without its fix.
The other two are [a small branch of a large table](small-branch-misses-sample.md) and [a joined `UNION`](joined-union-hides-unit.md). The first shape also [refused a correct book](correct-union-book-refused.md).

**Replaced.** The samples left shapes open, and [one invariant](postgresql-unit-of-one-branch.md#one-invariant-for-every-shape) has replaced them. Only the rewritten text remains.

**Cost.** A snapshot runs one query for each such branch, and so does a read with changes if one's sample is complete. In one run on one busy core, two branches of 600,000 loans took 2.9 s instead of 1.9 s without any check of units, and 8.1 s instead of 6.8 s with a grouped join.
A product whose loans are over ten times smaller or larger needs its own means, as in another table: it has the rows of a wrong unit.
