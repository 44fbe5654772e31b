# Successors of the tests of ID patterns and book stamps

Unless stated, the former tests are in `borrower_id/tests.rs` and the successors in `borrower_id/scheme_tests.rs`.

| Former test | Successor, or reason |
|---|---|
| `format_converts_case_and_width_or_names_the_violated_rule`, `format_decides_which_ids_are_one_borrower`, `leading_zeros_select_one_of_two_lengths`, `optional_hyphen_beside_a_required_one_…`, `hyphen_that_an_alternation_makes_optional_…`, `spaces_and_sets_of_optional_separators_…`, `spellings_have_each_optional_number_of_zeros`, `ordinary_format_has_no_ambiguous_ids` | `converted_pattern_keeps_its_borrowers_and_their_keys`, `national_ids_have_one_key_for_all_spellings`, `lost_zeros_are_not_guessed_between_two_numeric_schemes`. Patterns with optional fields or any character: `pattern_that_can_split_or_merge_borrowers_is_refused_with_what_to_declare`. |
| `request_with_an_optional_leading_zero_is_refused`, `request_with_too_many_paddings_is_refused` | Such a request now gets its borrower's key: `leading_zeros_of_any_number_hide_no_debt_and_give_no_budget` |
| `zero_of_a_fixed_field_is_required_…`, `zero_of_an_optional_prefix_is_required`, `optional_hyphen_that_can_move_…`, `request_that_abbreviates_several_ids_is_refused`, `spellings_that_can_be_another_borrower_are_ambiguous`, `optional_field_hides_no_padding_of_the_previous_one`, `invalid_pattern_is_refused` | The pattern is refused. Corrected twins: `national_ids_have_one_key_for_all_spellings`, `declaration_with_two_readings_is_refused_with_an_example`. |
| `each_spelling_has_the_key_of_the_request_or_of_an_ambiguous_id`, `ids_that_differ_only_in_leading_zeros_of_fields_…` | `declaration_is_accepted_exactly_if_each_text_has_one_reading` |
| Expected failures: `set_of_separators_that_can_move_…`, `field_without_a_maximum_length_…`, `request_without_its_optional_separator_…`, `ids_that_look_up_one_position_…` | Each pattern is refused. Their IDs pass unmarked in `leading_zeros_of_any_number_hide_no_debt_and_give_no_budget`, or the declaration has two readings. |
| `request_is_never_padded_…`, `lists_masks_and_suffixes_…`, `list_that_looks_like_a_grouped_number_…`, `check_digits_detect_…` | The same names, with templates |
| `key.rs`: `format_keeps_required_zeros_in_the_canonical_form` | `budget_keys.rs`: `key_text_under_a_former_declaration_is_inherited` |
| `former_format.rs`: the three tests of the search | `former_keys_are_the_other_spellings_and_the_texts_of_a_changed_format`, `expansions_have_the_separators_and_zeros_of_the_templates`. A former pattern without a conversion is no longer searched; the spellings of the schemes that replace it are. |
| `id_without_a_format_is_queried_as_submitted` | `request_keeps_its_submitted_text_and_does_not_print_it`. No database gets an ID. |
| Expected failure `mistyped_id_is_refused_without_a_format` | `only_a_scheme_tells_a_mistyped_id_from_a_valid_one` asserts the same two inputs. Free-form IDs are a stated exception. |
| `test_borrower_id_format.py`: formats, optional punctuation, padding, ambiguous IDs and budgets | `cluster/borrower_ids.rs`: `all_spellings_of_a_scheme_share_their_debt_and_a_budget_that_outlasts_a_change`, `declaration_that_can_split_a_borrower_is_refused`; the first rows here. PostgreSQL's rows pass through the same `parse_cell`. |

The following were in `csv_file/tests.rs`. Their successors are in `types/src/book/tests.rs` and `cluster/book_agreement.rs`.

| Former test | Successor, or reason |
|---|---|
| `older_book_replaces_no_newer_one_by_a_switch_a_rename_or_a_restart` | The same name, on a cluster |
| `stamp_from_a_wrong_clock_…` | `future_book_locks_no_bank_out`, `agent_with_a_fast_clock_leaves_no_sibling_on_the_replaced_book` |
| `new_copy_of_a_book_that_a_sibling_has_replaced_…`, `new_copy_of_the_last_book_…` | `agent_with_an_empty_data_directory_revives_no_replaced_book`. For plain files: the first name in `cluster/books.rs`, and `new_copy_of_a_plain_book_is_no_newer_until_it_is_confirmed`. |
| `copy_that_preserves_its_times_…`, `copy_that_ends_with_an_older_time_…`, `copy_of_the_former_book_…` | `refused_file_suspends_the_former_book_until_its_agent_has_a_valid_one`, `earlier_book_with_the_same_rows_is_current` |
| `sibling_refuses_its_book_while_a_newer_one_is_loaded` | `last_book_is_marked_as_replaced_while_its_successor_is_loaded`, with `refused_file_suspends_the_former_book_…` |
