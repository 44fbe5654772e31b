# Successors of the tests of declared keys

The setting `tables` is gone ([the design](bugs/postgresql-unnamed-changes.md)). Tests that only lost that setting are not listed.

| Former test | Successor |
|---|---|
| `hidden_debt::loan_that_the_declared_key_does_not_name_is_not_hidden` (expected failure) | `hidden_debt::loan_whose_id_is_not_its_primary_key_is_not_hidden`, which also shows that the former setting is refused |
| `changes::key_that_names_no_loan_is_not_installed` | `changes::change_log_with_the_key_of_a_former_view_is_refused`. No key can be misspelled. |
| `changes::generated_key_is_followed_or_not_installed` | `changes::generated_key_is_followed`. A virtual column is now followed by snapshots. |
| `changes::periodic_snapshot_corrects_what_a_wrong_key_misses` | `changes::periodic_snapshot_corrects_what_a_damaged_index_hides` |
| `changes::key_has_the_same_text_under_any_settings_of_the_writer` | Kept, with two IDs that have derived keys. The former ID would be followed by snapshots, and test nothing. |
| `changes::renamed_key_column_fails_no_statement_of_the_bank` | Kept. The refusal now names the changed key. |
| `connections::pooler_in_transaction_mode_keeps_no_state_and_gets_no_cancel_request` | Kept. Its condition on `jit` is in the control relation, since a followed view cannot read a setting. |
| `reloads::view_of_a_renamed_table_is_refused` | Kept, without the case of an undeclared key, which now equals the first |
| `contract::check_database_reports_what_an_agent_would_and_writes_nothing` | Kept. A `LIMIT` causes the note. |
| `test_snapshot_reports_a_change_that_the_log_did_not_name` | Kept, with a balance that is within `expected_mean_cents` |

## Review

Model-reviewed independently: `lineage.rs`, `keys.rs`, `terms.rs`, the installed SQL, and the changes of the Rust tests above. The reading found no view whose key misses a change. It covered outer and lateral joins,
set operations, a `WITH` query with two uses, windows, `HAVING`, grouping sets, casts, collations and row security.

Two tests were weaker than their promise, and are now stricter:

- Each random commit of `keys.rs` changed one table, so none tested the invariant for a path on which several rows change. Every second commit now changes three rows of any tables. Five views are new: `EXCEPT`, a shared `WITH` query, `HAVING`, `ROLLUP` and `NOT IN`.
- `key_has_the_same_text_under_any_settings_of_the_writer` also passed through snapshots. It now asserts that the log has only keys.
