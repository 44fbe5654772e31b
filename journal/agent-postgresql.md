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

## Positive evidence

At 1cbca2c a source was trusted unless a heuristic found its fault: a `*` in the query plan for the unit, three made-up IDs as a control query,
SQLSTATE classes for whose fault an error was, and a WAL receiver for a standby. Each had ordinary counterexamples. These replace the
decisions on errors, decimals and standby lag above.

| Case, through a running cluster | 1cbca2c | With a probe at 1cbca2c | Now | The change that gives it |
|---|---|---|---|---|
| `TRUNCATE; INSERT` behind a `STABLE` function or a foreign table | Approved | Not approved | Not approved | A required probe |
| The same, of a partition without the probe | Approved | Approved | Not approved | The borrower's statement waits for no lock |
| A cascading standby whose upstream has lost the primary | | Ready | Refused, or the primary is used | A recent commit |
| `* 100` in a materialized view or a function | Customers' jobs fail | | Right | `amount_unit` |
| 5% of statements take 2 s: verdicts of 1,000 checks | 943, 955, 952 | | 1,000, 999, 1,000 | Repeated attempts |

The last row ran old (a release build) and new (a development build) at the same time on four shared cores, with four clients. Consortium-wide, with the default timeout, 1,500 of 1,500 checks were complete.

**The probe's range.** An exact amount would be the strongest evidence, but a real loan's next payment would take the bank out. A minimum alone can be
set so low that it accepts dollars. The range from the minimum to 100 times it holds an amount or its hundredth, never both, so it needs no tolerance and a
useless minimum is refused. The payment has its own, since one column can be converted and another not.

**The probe and a reload.** I expected the probe's lock to cover every reload. It covers only the tables that the probe reads: with run-time
pruning, the borrower's statement takes its snapshot, waits for its own partition, and finds it empty.

| Option | Why not |
|---|---|
| `REPEATABLE READ` | Also makes a directly queried partition look empty. |
| Run the borrower's statement twice | Doubles the load, and a foreign table keeps its remote snapshot. |
| **`lock_timeout` of 1 ms after the probes** | Chosen. It is pipelined, and the next attempt has a new snapshot. A commit between the snapshot and the lock, within about a millisecond, is still missed. |

**Whose fault is a timeout?** With a control query after the error, a database with random delays blamed the borrower. Now every attempt has
its own control, the probes. The failure is the borrower's only if they succeeded in two attempts, so a server that dies during a lookup is an outage.
The probes get half of the time, or a query that takes 1 s for everyone would pass them and fail every job. The costs: a slow borrower holds four
connections instead of one, an error for one borrower takes 0.9 s, and recovery from an outage waits for the next health check.

**Standbys.** An idle primary now makes its standby unusable. An unprivileged role has no other evidence, and a function for Aurora would be
one more guess, so `lag_query` lets the bank declare its own. It is tested with a standby whose replay function is revoked, not with Aurora.

## Evidence for the borrower's own rows

At b509b2b the probes had [another snapshot](bugs/delete-after-probes.md) than the borrower, and a short `lock_timeout` only narrowed
[the race with `TRUNCATE`](bugs/truncate-reload-approves.md). Those entries, and the ones on [failover](bugs/former-primary-preferred.md) and
[whose fault a timeout is](bugs/slow-source-fails-valid-jobs.md), replace the decisions above.

With `BULWARK_POSTGRESQL_VERDICT_COUNT=10000`, `test_reloads_a_restart_and_a_failover_behind_pgbouncer` checked a debtor from eight clients during reloads by
`DELETE`, `TRUNCATE` and renaming, a restart and a failover: 10,144 checks were declined, 26 refused and none approved (a development build on four cores).
b509b2b approved the debtor within the test's default of 180 verdicts. Capacity was not measured again.
