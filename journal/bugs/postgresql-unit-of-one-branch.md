# A wrong unit in one branch hid debt

SOURCE11 (KW4), found by an independent model tester.

**How it showed.** Both views united mortgages in cents with a tenth as many business loans in dollars. A debtor of $400,000 was approved.

**Cause.** Only the mean of the whole book was compared with `expected_mean_cents`.

**Fix.** The table that supplies a branch's `loan_id` is known from the lineage. A snapshot samples up to 8 MB of its IDs, each read updates their amounts, and each branch's means are compared with its own expected ones. A branch with under ten amounts has no stable mean, and one whose `loan_id` has no lineage has no known table, so neither is checked.

**Test.** The three tests of `units`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** A bank whose products differ tenfold must add `expected_mean_cents_by_table`: small loans and a wrong unit are the same rows. With snapshots alone, the role needs `SELECT` on the columns of the IDs.
