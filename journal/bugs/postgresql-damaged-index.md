# A damaged index hid a changed loan

KW6, a known limit, from an independent model tester's list.

**How it showed.** An index lacked a loan. A read of its change found no row, so the loan looked deleted until the next snapshot.

**Cause.** Nothing told a row that the index lacks from one that was removed.

**First fix.** Each read looked up a written `loan_id` in its table. That needed a complete index on `loan_id`, so it missed partial indexes and joined tables, and it had to be turned off beside [a former table](former-table-forces-snapshots.md).

**Fix.** The trigger logs each written row's table and `ctid`. A read takes the row from that position, and looks it up by every B-tree or hash index that has all columns or the expressions of a key, with the index's own predicate, operators and collations. A miss causes a snapshot, and the log names the index.
That replaces the lookup of `loan_id`, the test of its plan, and the search for former tables. The position is a prefix of the logged key, since a new column would stop a subscriber that has the former table.
An index with only some columns of a key is not checked: one on a branch office would read all its loans for each written row. Nor is one whose query the log's owner cannot run, as if its function needs the writer's `search_path`. In the first version that error made each write a reload, which an independent model tester also found, and showed for a domain over an enum too.

An independent model tester showed such reads for an index on `left(id, 1)`, since any expression of a key's column counted at first: `index_on_a_part_of_a_key_is_not_searched`.

**Tests.** `changes::loan_that_a_damaged_partial_index_lacks_counts_at_once` was the expected failure, and now also runs beside a primary key. `row_that_a_damaged_index_of_a_joined_table_lacks_counts_at_once` has five kinds of index, and correct rows that cause no snapshot.

**Cost.** A read with changes plans one query for each such index of each written table or partition. For one loan and two indexes that took 1.3 ms of a read's 1.6 ms, on an oversubscribed core. Several writes of one row in a transaction are several entries. Until `REINDEX`, each write past the index is a reload.

**What remains.** SQL cannot name an index, so of two with equal columns and predicates only the planner's choice is checked, which is also the view's. No entry names an unchanged row, and a read gets the same bytes if that row does not exist. Only a scan finds it: `unchanged_row_that_a_damaged_index_lacks_counts_at_once` is the expected failure.

A later independent model tester showed that an index on a `loan_id` expression with a backslash in a literal is not checked, since the server spells that literal differently. Literals, casts and collations are now left out of the comparison, since they do not change how selective an index is: `damaged_index_is_found_however_the_server_spells_its_expression`.
