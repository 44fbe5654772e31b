# Successors of the CSV book tests of 1ae7cd0

All tests of `agent/src/positions/` moved to `positions/src/`. Those of `csv_book/tests.rs` and `property_tests.rs` now state `require_totals = false`, which is
what their parser entry point applied. Patterns became the equivalent templates, and two expected messages name schemes instead of formats.

`contract_tests` is `positions/src/csv_book/contract_tests.rs`, and `book_contract` is `bulwark/tests/cluster/book_contract.rs`.

| Former test | Successor, or reason |
|---|---|
| `reversed_sign_in_a_row_without_a_payment_is_not_zero_debt` (expected failure) | The same name in `contract_tests`, unmarked |
| `short_number_within_text_must_be_declared_if_it_is_a_holder`, `further_id_that_touches_letters_or_digits_must_be_declared`, `further_id_without_a_digit_must_be_declared` (expected failures) | `contract_tests::joint_holder_in_any_undeclared_text_refuses_the_book`, with the same cells and their corrected twins |
| `installment_count_is_no_further_borrower`, `loan_number_is_no_further_borrower` (expected failures) | `contract_tests::number_in_a_declared_column_is_no_further_borrower`. A plain book with such an undeclared column is still refused, which the manual lists as a limit. |
| `book_without_totals_is_refused_when_truncated_at_a_line_end` (expected failure) | `contract_tests::plain_book_that_is_cut_at_a_line_end_is_the_whole_book_of_another_bank` shows the two equal inputs of the opt-out, and `book_is_refused_when_truncated_at_any_offset` the default. |
| `old_export_that_equals_a_current_one_is_refused`, `small_replaced_export_with_a_new_modification_time_is_refused` (expected failures) | `book_contract::old_export_with_a_new_modification_time_is_refused_whether_or_not_it_was_in_use` |
| `debt_of_an_ambiguous_id_is_neither_missed_nor_merged` | No ID is ambiguous, since a declaration with two readings of one text is refused (`types/src/borrower_id/`). |
| `default_settings_require_totals_and_a_row_count`, `cut_overwritten_or_reordered_book_never_has_less_debt_under_default_settings`, `book_needs_a_declared_id_format_under_default_settings` | The same tests, whose books have a `loan_id` and an `as_of`. The refusal by `book check` is asserted in `book_contract`. |
| `older_book_replaces_no_newer_one_by_a_switch_a_rename_or_a_restart`, `stamp_from_a_wrong_clock_*`, `new_copy_of_*`, `sibling_refuses_its_book_*`, `copy_that_*`, `copy_of_the_former_book_*` | Stamps of file times are gone. `test-successors-ids.md` has the successors for the agreement by `as_of`. The source's part is in `csv_file/tests.rs`: `refused_or_unfinished_successor_marks_the_last_book_as_replaced_also_after_a_restart`, `switch_replaces_no_later_unread_file_and_installs_no_rejected_version`. |

## Postdated files and IDs in a numeric type

| Test | Change |
|---|---|
| `all_spellings_of_a_scheme_share_their_debt_and_a_budget_that_outlasts_a_change` | `011-24567` without its zero is the debtor's ID. Its check now fails by default, and is approved under `has_exact_ids`. |
| `age_and_version_of_an_export_depend_on_its_as_of_and_not_on_its_modification_time` | It also asserts that a modification time before `as_of` marks the book as postdated. |
| `future_book_locks_no_bank_out` | The agent restarts before it gets a wrong ledger time, since it would otherwise remember the book and report nothing. |

## Review

Model-reviewed independently, against the parser's tests at 1ae7cd0 and the names of all its CSV tests. Each removed test has a successor. The successors of the tests of stamps were checked only for their existence.

- The successor of `reversed_sign_in_a_row_without_a_payment_is_not_zero_debt` had lost an assertion: a reversed sign under right totals refuses the book. It is restored, with `allow_credit_balances`.
- That case, the three of a joint holder in a note, and the truncation are fixed for deployed books only. A plain book still hides that debt, which the manual states, and only the truncation has a test of it.
- `011-24567` now fails by default. That is stricter, and its former result is still asserted under `has_exact_ids`.
