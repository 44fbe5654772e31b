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

Through a whole cluster, `test_reloads_a_crash_and_a_failover_behind_pgbouncer` ran with `BULWARK_POSTGRESQL_VERDICT_COUNT=25000`, and for direct connections `BULWARK_POSTGRESQL_IS_DIRECT=1`, on two cores of a busy host.
Each of 32 writers commits the loans of four borrowers, or their deletion, and then checks each. Each run had 11 rounds of an update of all rows, reloads by `DELETE` and by `TRUNCATE`, a replaced partition and a crash, and then
one failover. The table has a few hundred rows at most. A refused check was repeated, and its first verdict had to be right.

| Server | Connection | Verdicts | Wrong | Refused |
|---|---|---|---|---|
| 18.6 | direct | 25,576 | 0 | 771 |
| 15.18 | PgBouncer | 25,576 | 0 | 1,036 |
| 18.6 | PgBouncer | 25,584 | 0 | 1,389 |
| 15.18 | direct | 25,640 | 0 | 903 |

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

## On hosts without other work

`book_lookups postgresql --bulk-update`, four runs at a time on eight cores each of a 32-core AMD EPYC virtual machine. Each pair of figures is for versions 15 and 18. The second host lost a share of its CPU time to other tenants,
which grew during the runs: its cores waited 625 s in the first round and 1,207 s in the second, against 30 s on the first host.

| Host and round | Format | Load | p99 | p99 with a snapshot | Missing after the update |
|---|---|---|---|---|---|
| First | Text | 17.1, 16.2 s | 10.1, 9.9 ms | 12.5, 13.2 ms | 14.6, 16.5 s |
| First | Text | 15.7, 18.0 s | 9.9, 9.7 ms | 11.8, 12.1 ms | 15.2, 15.6 s |
| Second, 1 | Text | 12.4, 11.6 s | 10.1, 10.3 ms | 26, 29 ms | Timed out, 34.8 s |
| Second, 1 | Binary | 11.2, 10.0 s | 10.3, 10.3 ms | 22, 31 ms | Timed out, 35.3 s |
| Second, 2 | Text | 33.5, 30.7 s | 84, 48 ms | 59 ms, timed out | |
| Second, 2 | Binary | 38.3, 35.5 s | 47, 35 ms | Timed out | |

So the former misses of p99 were the host's. The load is the gap: on the first host `COPY` ran for 10 to 14 s, and the control record's sum follows it. "Timed out" means that the limit on the whole run had passed.
The options below were measured as the CPU time of a version 15 server for 2 million rows, three or more times each, alternately.

| Option | The limiting backend | All backends | Result |
|---|---|---|---|
| Text format | 0.89 to 1.26 s | The same | Kept |
| Binary format | 1.11 to 1.29 s | The same | Built as "Copy a PostgreSQL relation in the binary format", and removed in the next commit. One first run had shown 0.70 s, which was noise. In the table above, whichever format had the upper 16 cores won. |
| Four parallel workers format each row as one cell | 0.57 to 0.71 s | 2.3 to 2.7 s | Not built: it doubles the server's work, and overrides its limit on workers. |
| Two connections with one exported snapshot, split by a hash | 0.82 to 0.84 s | Twice that | Not built: each evaluates the whole view, and takes a slot of the pooler that a sibling's checks need. |
| Four such connections | 0.54 to 0.63 s | Four times that | The same |

A profile of the backend has 14% in waking its reader, once for each 8 kB. With a minimal client that sleeps for 250 µs whenever its socket is empty, the backend's median in six alternating runs fell from 1.19 to 1.04 s.
For the agent that is one line, `on_thread_park` in the snapshot's runtime. Commit d1e77d9c has it. On a third idle host, four loads on version 15 took 12.0 to 12.9 s without it and 11.9 to 12.4 s with it, so it was removed.
Their p99 was 9.4 to 9.9 ms, with 0.12 to 0.15 database cores.
