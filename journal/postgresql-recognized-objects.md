# Following only what is recognized

## The problem

The [mirror](postgresql-mirror.md) refused unknown nodes of a view, but listed the other things that can change a view one by one. Independent model testers found five that it lacked, each a wrong approval:
a trigger's cached plan, the database's identity, a default argument, a function's `SET` clause and a virtual column.

## The rule

A relation is followed only if each of these is of a known kind. Anything else refuses it, by name.

| What | Known kinds | How a change shows |
|---|---|---|
| An object that `pg_depend` names | Relations, functions, operators, types, collations, constraints, schemas, languages, extensions | Its catalog row in the fingerprint, or no DDL changes its meaning |
| An expression: a view, a body, a default argument, a virtual column | The listed nodes and functions | The row that stores it |
| A type | An immutable output function, or one that reads only settings and labels. No cast to `json` in SQL. | Its labels, attributes and casts |
| A table | The `heap` access method | Its triggers and file node |
| A function's `SET` clause | Formats, the planner's settings, `search_path`, and `TimeZone` without `current_date` | The function's row |
| An aggregate | Immutable or inspected support functions | Their rows |

Catalog rows count by `xmin` and not by content, so a change that is undone between two reads still shows. `pg_class` is the exception, since a `GRANT` would cost a snapshot, and nothing reads a table by name between two reads.

## What an open connection keeps

| Cached | Decision |
|---|---|
| A trigger's column numbers | Columns are read by name. `EXECUTE` would cache nothing, but plans a query for each row that the bank writes. It was not built. |
| The result of an `IMMUTABLE` call, in a pooled backend's plan | A function that is declared so, but reads a table or the date, is refused. `DISCARD PLANS` in each read would have left an index on it wrong. |
| The role's defaults at its start | `pg_db_role_setting` is in the fingerprint. |

## Faults that the control record shares

This is KW5. Its cases of [a unit in one branch](bugs/postgresql-unit-of-one-branch.md), [a divided joint loan](bugs/postgresql-divided-joint-loan.md) and [an earlier export](bugs/postgresql-followed-book-earlier-export.md) are fixed, since the database has evidence of them.
A half-loaded, stale or omitted table has none: `hidden_debt::faults_that_the_totals_share_equal_right_books` shows equal databases. These options were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| Require independent totals and a stored `as_of` | It closes the hole, but refuses the manual's own example, and a booking database has no such totals. |
| Confirm a fall of 10%, as for a file | It misses the last tenth of a load, and stops the consortium at each sale of a portfolio. |
| Refuse a table without a recent write | A bank that books nothing at a weekend is then missing. |

The patches `book-ignores-*` and `book-trigger-caches-columns` in `tests/mutations` revert the five fixes. With its default seed, the seeded test of `migrations` failed at the step for each.

The leads about this design are in [their own file](leads-books.md#postgresql).
