# A numeric ID that was cast to text moved debt

SOURCE12 (KW4), found by an independent model tester.

**How it showed.** With schemes of 11 and 14 digits, a view had `borrower::text` of a `bigint`. A person was declined on the debt of a company whose ID starts with zeros.

**Cause.** Only the type of the view's own column was tested.

**Fix.** The column is traced through views, subqueries, functions and expressions. The text of a number counts as numeric until `lpad`, a prefix or a format with zeros pads it.

**Test.** `contract::numeric_id_column_is_refused_if_a_lost_zero_names_another_borrower`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** None under schemes without such pairs. A job that stores the unpadded text in a table is still not visible.
