# Leads in books and queries

An independent model tester suspected these from reading.

- Holder lists that da5a002 missed, and timestamps that it refused: [confirmed and fixed](bugs/holder-list-hides-co-borrower.md).
- Two borrowers that 0634694 merged: [confirmed and fixed](bugs/alternation-splits-borrower.md) for IDs with a letter. A number of eight or more digits
  loses all punctuation by design, if the pattern also matches without any.

## PostgreSQL

None was refuted. The tests are in `crates/positions/tests/postgresql`.

| Lead | Result | Test |
|---|---|---|
| `transaction_timeout` or `idle_in_transaction_session_timeout` ends a long snapshot for ever | Reproduced, and fixed with [the isolation level](bugs/postgresql-serializable-standby.md). | `connections::timeouts_of_the_role_end_no_snapshot` |
| `pg_stat_reset_shared()` causes a reload | Reproduced: it causes one. The archiver's reset time is the only sign of a backend's crash that a role without privileges can read, so it stays, and the manual lists it. | `reloads::reset_of_the_archivers_statistics_costs_one_snapshot` |
| An open transaction in any database stops the pruning | Fixed. The horizon is the pruning's own transaction ID instead of the oldest open one. A cursor is valid if it sees the last pruning, or if no transaction below the horizon has ended since. | `installation::open_transaction_stops_no_pruning_and_its_changes_count` |
| A refused book stops the pruning | Fixed: pruning is a task of its own. | `installation::refused_book_stops_no_pruning` |
| A cursor ahead of the server is accepted | Fixed with [the database's identity](bugs/postgresql-database-created-again.md). | `installation::cursor_ahead_of_the_server_needs_a_snapshot` |
| `ALTER COLUMN TYPE` with open sessions | Fixed with [the trigger](bugs/postgresql-trigger-reads-former-column.md). | `migrations::new_type_of_a_key_costs_an_open_session_no_further_snapshots` |
| A name server that takes over 1.5 s | Reproduced with one that takes 2 s, and fixed with [the second address](bugs/postgresql-second-address.md). | None in the project |
