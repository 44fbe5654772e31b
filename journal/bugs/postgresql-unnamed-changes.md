# Changes that the PostgreSQL change log did not name

## The problem

The [mirror](../postgresql-mirror.md) read again only the loans that a bank's declared keys named. Nothing showed that those were all the loans that had changed, so a debtor could be approved until the next snapshot.
A wrong key had an expected failure. New tests, run before the fix, gave wrong answers for a window over other loans' rows, a new row whose `loan_id` is NULL, and a renamed enum label. A view that reads `now()` was accepted.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| A snapshot after every change | Right, but a snapshot of 20 million loans takes 15 s, so a bank with constant bookings never answers. |
| Follow only a table, or a projection of one | Right, but a bank with a table of holders must maintain a joined table by its own triggers. The wrong key then moves into those. |
| A join that is declared in `node.toml` | A second query language, whose conditions and amounts are still SQL that can read anything. |
| Evaluate the view on only the rows with one declared key | A wrong key then gives a wrong book consistently. |
| Read the planner's pushed-down conditions from `EXPLAIN` | Plans depend on statistics and versions, which defeated the former inspection. |
| **Derive the keys from the stored query tree** | No declaration remains that could be wrong. |

The former inspection searched plans for constructs that were known to be bad, so an unknown one passed. Here a table has no key until each of its uses has a proof, and an unknown node refuses the view.
A missing rule costs snapshots or a refusal. The format of `pg_node_tree` is internal, and is tested on versions 15 and 18 only; a missing field is an error.

## The proof

Take the view with the filter `loan_id = L`. Where that filter can be pushed down to a scan, only that scan's rows with the key L matter. An equality with such a scan's column is a further filter that rejects NULL,
and can be pushed down in turn. Each step keeps the result, so loan L depends only on the rows from which the equalities lead to L. These cases are easy to get wrong, and are in `keys::UNKEYED_QUERIES`:

- The condition of an outer join restricts only its nullable side, and that of a full join neither.
- A `UNION` is the source of an equality only if all its branches are traced.
- A lateral `UNION` of two columns of an outer row is a disjunction.
- A table that a function also reads has a use without a key.

A joined value is never substituted into `loan_id`, since 1.0 equals 1.00 but has another text. The join runs when the log is read, which costs one index lookup for each changed holder. That cost was not measured.
Equalities between the same two scans form a composite key, so that a tenant's ID in a join does not name all its loans. Among different source scans the first is taken, which is right but can name many loans.

The view must also be a function of its rows. `current_date` is common in a bank's views, so it is part of the fingerprint, as are enum labels, row types and locale settings. `now()` has no such period, and is refused.
A body in SQL is checked whatever volatility it declares. The `IMMUTABLE` of a function in C is trusted. The control relation may read the clock, since no answer comes from it.

`keys.rs` compares the book with the server's own result after each of a series of seeded random commits, for 24 views. `BULWARK_POSTGRESQL_COMMIT_COUNT` sets their number.
On version 15, 100 commits for each view with keys, and 20 for each other view, gave no difference. Three faults were planted together, and each failed its own test: a left join that restricts both sides,
an update that logs only its new key, and a fingerprint without the date.

## Units

Dollars in a column named `_cents`, in both views, are the rows of a bank with smaller loans. Only a fact from outside the database can show the fault. The probes of 1ae7cd0 were such a fact, but had to be replaced
when their loans were repaid, and put borrowers' IDs in `node.toml`. A stated mean has neither cost. It is required, as the probes were, and is compared after every read. The range is a factor of 10 each way, the widest that excludes a factor of 100.
The mean is over positive, usable amounts, so that neither a bank's first variable-rate loan nor one absurd amount refuses the book.

It is weaker than the probes for a unit that is wrong in one `UNION` branch: the mean falls tenfold only if that branch has about 90% of the total.

## What remains

| Input with the fault | Right input that looks the same | Test |
|---|---|---|
| A load stops after loan 3, and the control record reads the same table. | Loans 1 and 2 are repaid. | `hidden_debt::faults_that_the_totals_share_equal_right_books` |
| One balance of 400 is divided by 100, also in the control record. | 396 of it are repaid. | The same |
| An ID loses a digit, and is still valid. | The loan is that other person's. | The same |
| A job no longer fills the table, and `as_of` is `now()`. | The bank books nothing. | None: neither writes anything. |
| Both views omit a table, or a joint holder. | That table has applications, or that person is a contact. | None: the catalog and the rows are equal. |
| Loan 4 is inserted, and the index lacks it. | Loan 4 is inserted and deleted. | `changes::periodic_snapshot_corrects_what_a_damaged_index_hides` |
| A standby is promoted while the primary is unreachable and books loans. | The primary has failed. | `failover::primary_that_ran_unreachable_throughout_a_promotion_is_not_ignored` |

The damaged index looks the same to a read of changes, but not to a scan of the table, which is a snapshot. Logging each new row's `ctid` could show that the changed row is missing from the index.
It would not show a missing, unchanged holder of the changed loan, so it was not built. For the drill, requiring an operator's confirmation would end automatic failover, and would only move the same question to the operator.
