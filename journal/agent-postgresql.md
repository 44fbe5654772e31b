# PostgreSQL as banks run it

## Problem

At a3fc69a a lookup was one cached prepared statement with `$1` as `text`, and a timed-out connection was dropped. Row security and
`'$1'` in quotes gave zero debt, a NULL named the bank at no cost, and ordinary installations did not work.

Old and new ran alternately, three times each, through a running cluster, on a busy shared machine. Old is the release build of a3fc69a;
new is a development build of 56ce682's source.

| Case | a3fc69a | New | The change that gives it |
|---|---|---|---|
| PgBouncer 1.18, transaction mode, 3 backends: refused of 200 | 133, 134, 125 | 0, 0, 0 | Unnamed statements |
| `char(12)`, 3 million rows: median submission | 302, 308, 305 ms | 25, 25, 48 ms | The server infers the type of `$1` |
| Silent first host of two | Refused | Right verdict | Staggered attempts |
| Locked table, 60 clients: most backends | 136, 136, 122 within 4 s | 16, 16, 16 over 20 s | A slot is held until its backend is idle |

## Decisions

**Settings live in a transaction.** Startup options are refused by PgBouncer, and a session `SET` reaches another client's backend. So each
lookup sends `BEGIN` with `SET LOCAL`, then the query, and rolls back in the background. Pipelining all three would save one round trip inside
the bank. I kept two, because the answer to `BEGIN` separates a silent host from a slow query: only the first is tried on another host.

**Row security** is detected by `row_security = off`, which makes the server fail a query that a policy would filter, also through views and
functions. Reading `pg_class` would need the query's tables, which a function hides. The price is that a harmless `USING (true)` is refused too.

**A wrong guess: `REPEATABLE READ`.** I meant to give the probe and the borrower one snapshot. But `TRUNCATE` ignores snapshots, so a lookup
that waits for `TRUNCATE; INSERT; COMMIT` sees an empty table. A role can have that default, so the level is forced to `READ COMMITTED`. With
the clause removed and a default of `serializable`, the test's indebted borrower was approved in 4 of 4 checks.

**Whose fault is an error?**

| Option | Why not |
|---|---|
| By SQLSTATE (21, 22 and P0 are the borrower's) | `1 / 0` for everyone would charge every check and stay ready, and a permission error or a timeout for one customer would still name the bank. |
| A control query before every lookup | Doubles the bank's load, and the time of a slow query. |
| **A control query after an error** | Chosen. It has a third of the timeout, so that a query that is slow for all is not blamed on borrowers. |

Lock timeouts, lost connections and recovery conflicts skip the control: when a lock ends between the two queries, up to 16 borrowers would pay.
A lock on one partition can therefore still tell a submitter which partition an ID is in. The control cannot use NULL as its ID, since the
planner folds `borrower = NULL` and never scans. It tries a text, a UUID and an integer until one fits the column.

**An aggregate's NULL** could be read as zero, but a customer whose amounts are all NULL gives the same row. Failing only unknown borrowers would
reveal the customers. So the query is refused for everyone, with the remedy.

**Decimals.** Accepting `40000000.00` also accepts `400000.00` dollars as cents, which approves a borrower with a hundred times the debt. The
row description tells a stored `numeric(p, s)` from an expression, so that case is refused. `SUM(dollars)` is caught only by the probe's minimum.

**Standby lag.** The age of the last replayed commit grows on an idle primary, and comparing LSNs refuses for an instant after each write.
Either is now enough, and the second is remembered for the allowed lag. An unprivileged role cannot see the primary's position.

**Connection strings** are split here, since `tokio-postgres` rejects `sslrootcert` and has no way to take one host of a list. WebPKI rejects
both kinds of certificate that PostgreSQL's manual creates (a self-signed CA as the leaf, and a name in the CN only), so a verifier adds exactly those.

## Not tested

Other poolers, other server versions and managed services. A backend that ignores a cancel request is abandoned after 60 s, so a server that
is frozen for longer can collect 16 more backends a minute; holding the slot for ever would block recovery behind a proxy.
