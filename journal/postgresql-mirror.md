# Mirroring a PostgreSQL relation

## The problem

The agent ran a bank's query for each check, and tried to prove from `EXPLAIN` and from probe borrowers that the query hid no debt. Each of three rounds of rules left new ways to approve a debtor,
and PostgreSQL 18 changed the plans that the rules parsed. One query for each check stopped below 2,000 checks/s, showed the database who was checked, and needed 40 ms of padding that still leaked.

A query for one borrower cannot show that it is complete: no row is also the right answer for most borrowers. A whole relation can, since it has a count and totals.

## Following changes

| Option | Result |
|---|---|
| Poll every 5 ms, without a barrier | A prototype missed 11,062 of 11,062 loans that were looked up right after their commit. |
| A barrier, with an `updated_at` cursor | It missed 706 of 7,403, since transactions commit out of order. |
| Logical replication | It cannot publish a view, misses partition changes and swaps by renaming while its heartbeat arrives, lets a stopped agent fill the bank's disk, and loses its slot in a failover. |
| A barrier, with a transaction ID column in each table | It missed 0 of 58,103, but sees no deletion, alters the bank's tables, and has no meaning for a join. |
| **A barrier, with a log of (transaction ID, table, key)** | It sees deletions and joins, and adds no column. |

The log has keys, never rows: the agent reads each changed loan again through the bank's own view. So the view's logic exists once, and a read can be repeated.

A key is mapped to loans when it is read, not in the trigger. A trigger on `customers` cannot see a loan that a concurrent transaction adds, and would miss it
(`changes::joined_and_united_tables_are_followed_by_their_keys`).

Keys were first declared, and are now [derived](bugs/postgresql-unnamed-changes.md). Taking a column named `loan_id` would be wrong without an error under `'M-' || loan_id`. A table without a key costs a snapshot for each change, which is slow and right.

## What fires no trigger

Each read also computes a fingerprint of the catalog. It uses the `xmin` of triggers, rules and partition links, so that disabling and enabling a trigger within one transaction shows.
It omits the `xmin` of `pg_class`, since a `GRANT` would then cost a snapshot.

- A read takes no `LOCK`. The fingerprint is a second statement under `READ COMMITTED`, so its snapshot follows any `TRUNCATE` for which the first one waited.
  A read without changes touches no table of loans, so a long reload fails no check before its commit.
- A crash can lose commits that the agent has seen, and reuses their transaction IDs. If only a backend crashes, the postmaster's start time stays, and so does a connection to PgBouncer.
  The archiver's `stats_reset` changes (`changes::commit_that_a_crash_loses_is_undone`). That is cheap to read only from version 15.
- A snapshot counts as a read for the checks that arrived before it. Otherwise a small table that is reloaded every 100 ms would never answer.

A model's test of the first version found three more ways to approve a debtor. A view also follows a renamed column, view or function, so all their names are now recorded. A trigger formatted a key under
the writer's `DateStyle` and `TimeZone`, so it now has the agent's. A virtual generated column of version 18 is NULL in a trigger, so it is no key.

## Totals

A control record of the day's end would refuse every book after the first booking, and skipping it after a booking would accept a half-loaded table. So the record must be right in every snapshot.
Whether it is independent of the loans' tables is a fact of `pg_depend`. If it is, each read compares it with running totals, which replaces the probes' detection of an emptied table.
`compare_totals_at_snapshots_only` exists for a record that sums a large general ledger.

A record from the loans' own tables is accepted, since many booking databases have no other; it still checks the view. The first version had it as one row of aggregates, compared at snapshots only.
That was wrong: a new loan that the view's join excludes was approved for up to five minutes (`hidden_debt::new_loan_that_the_view_excludes_is_refused_at_once`). The aggregate takes seconds for 20 million
loans, and reading it only for small books would have protected tests rather than banks. So such a record has a row for each loan, and a read compares the changed loans alone.

A negative balance fails its borrower unless `allow_credit_balances` is set, since debt with a reversed sign looks like a credit.

## Measurements

`load.rs` with 100,000 checks, through the library. The four runs shared four cores. A lookup that got an error was repeated, and its first answer had to be right.

| Server | Connection | Lookups after a commit | Missed | After an error | Faults |
|---|---|---|---|---|---|
| 15.18 | direct | 103,102 | 0 | 301 | 84 |
| 15.18 | PgBouncer | 102,166 | 0 | 260 | 84 |
| 18.6 | direct | 103,484 | 0 | 297 | 84 |
| 18.6 | PgBouncer | 112,939 | 0 | 289 | 96 |

Through a whole cluster, on 18.6 behind PgBouncer, at least 5,000 verdicts that each followed a commit were right (`BULWARK_POSTGRESQL_VERDICT_COUNT=5000`).

Ten faults were planted, nine of them together, and nine were caught: accepting a read that began before the check; ignoring transactions in progress, the pruning horizon, `stats_reset`, a trigger's `xmin`,
a standby's replay time or a former table name; a read under `REPEATABLE READ`; and index scans in a snapshot. Removing a snapshot's `LOCK` was not caught, presumably since the comparison of file nodes after the copy also covers it.

The benchmark ran on a host with a load average of 35 to 190 on 32 cores, so its times vary widely. The targets were a load under 15 s and a p99 under 15 ms.

| Server | Load | p99 | p99 with a snapshot | Database cores | Bytes for each loan | Variant |
|---|---|---|---|---|---|---|
| 15 | 15.0 s | 14.4 ms | 1,400 ms | 0.18 | 78, then 102 | The index in the allocator's memory |
| 15 | 23.8 s | 68.5 ms | 362 ms | 0.20 | 58 | In mappings of its own |
| 18 | 17.5 s | 48.1 ms | 974 ms | 0.20 | 58 | The same |
| 15 | 17.1 s | 18.7 ms | 652 ms | 0.18 | 58 | The same |
| 15 | 19.0 s | 15.8 ms | 118 ms | 0.23 | 58 | Periodic snapshots at nice 10 |
| 18 | 18.1 s | 38.1 ms | 62 ms | 0.21 | 58 | The same |

- The load misses its target. `COPY` takes 12 s of one backend's CPU time, and the sort follows it. Several backends with one exported snapshot are the next option, and were not tried.
- A first figure of 0.65 database cores was probably an error of measurement: the snapshot's backend ended within the interval, and its time was counted. A read takes 1.1 ms.
- An update of all 20 million loans took 188 s with the trigger. It was not measured without. The bank was then missing for 15.0 s with integer IDs on 15, and for 23 s with text IDs on 18, against a target of 15 s.
- At first only a statement on a reused connection was repeated. On two cores, `connections::closed_or_stalled_connection_fails_no_lookup` then failed with SQLSTATE 57P01, so a new connection now gets a second attempt too.
