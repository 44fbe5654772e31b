# A grouped join made reads fall behind

SOURCE17, found by an independent model tester.

**How it showed.** A view with `'M-' || id` as `loan_id` joined the sums of a million entries. At ten commits a second, 98% of the checks were incomplete.

**Cause.** No condition on such an ID reaches the grouped subquery, so the server summed the whole table once for each changed loan.

**Fix.** The installed SQL has the views' own text, with each joined table restricted to the rows whose keys lead to one loan. Each snapshot takes the cheapest of three equivalent queries by the planner's estimate: that one, the former one, and one for all loans at once.
The last was the first attempt. It ends the growth of the backlog, but each read still sums the table, and 65 of 67 checks stayed incomplete on one core. It remains for a copy that is outdated or invalid.

**Test.** `plans::read_does_not_group_a_table_for_each_loan` counts the rows that the server reads. `keys::equijoins_are_followed_by_key` compares the three queries' results. Seen to fail with the mirror of 28eb9ef9.

**Cost.** Three `EXPLAIN`s in each snapshot. A table that is joined by different columns in two places is not restricted.
