# An optional zero before punctuation split a borrower

**Found by** an independent model tester.

**Symptom.** Under `[0-9]{1,2}\.[0-9]{3}\.[0-9]{3}-[0-9K]`, `7.654.321-6` was approved although a book had the debtor `07.654.321-6`, and each had a budget.
So was `1-0234-0567` beside `01-0234-0567` under `[0-9]{1,2}-[0-9]{4}-[0-9]{4}`.

**Cause.** A zero counted as optional only if at most a check character followed its run of digits.

**Fix.** Groups of thousands before a check character are one number, so its optional zero is ignored in a book and refused in a request.
In any other ID with several fields, the other paddings are [ambiguous IDs](../../docs/banks/borrower-ids.md), whose debt fails the check.

**Rejected.** Counting a single separator as grouping changed the canonical form of `X-01.0000`, as a comparison with 94ab1ff showed.

**Tests.** Cases of `format_decides_which_ids_are_one_borrower`, `request_with_an_optional_leading_zero_is_refused` and
`spellings_that_can_be_another_borrower_are_ambiguous`.

**Cost.** The second budget, that of `07.654.321-6`, is dropped. PostgreSQL runs the query for up to 128 more IDs if several fields have a variable length.

**What remains.** A field without a maximum length is not padded, since two such fields have thousands of paddings.
`field_without_a_maximum_length_hides_no_padded_spelling` is expected to fail.

## Fields without a required separator

**Found by** a second independent model tester.

**Symptom.** `123456TW` was approved beside the debtor `0123456TW` under `[0-9]{6,7}[A-Z]{1,2}`, `1-234K` beside `1-0234K`, and `112-4567` beside `112-04567`
under `([0-9]{3}-)?[0-9]{4,8}`. So was an ID whose debtor was not among its first 128 paddings.

**Cause.** Fields were found by splitting the reduced ID at its separators, and the list was truncated.

**Fix.** Each run of digits is padded, in the ID as formatted and as reduced, unless it is a part of an alphanumeric field. Over 128 IDs give 422.

**Tests.** `ids_that_differ_only_in_leading_zeros_of_fields_are_looked_up_or_refused`, `request_with_too_many_paddings_is_refused` and
`ordinary_format_has_no_ambiguous_ids`.

**Cost.** A short ID under a pattern with several long variable fields cannot be checked, such as `1-2-345` under `[0-9]{1,6}-[0-9]{1,6}-[0-9]{1,8}`.
Under `[0-9]{6}/?[0-9]{3,4}`, the debt of `051011/0230` fails the check of `051011/230`.

**What remains.** A request without its optional separator is padded only at its start. Padding at each offset that allows a separator would make
`1124567` ambiguous with the plain number `11204567`. `request_without_its_optional_separator_hides_no_padded_spelling` is expected to fail.

**Regression.** A third model tester got 422 for `123-45-6789` under `[0-9-]{1,32}`, and `1.234.567` was ambiguous with `10.234.567`. A separator that only groups the
characters of one field no longer starts another (`ordinary_format_has_no_ambiguous_ids`). Where an optional separator does start one, the ambiguity stays:
`112-04567` has the key of `11204567` under `([0-9]{3}-)?[0-9]{4,8}`, so that debt can be the debt of `112-4567`.
The cost is that `123-45` does not look up `123-045` under such a permissive pattern.
A fourth tester approved `112-345` beside `112-000345`, since an optional last field let the separator fit after one digit. It must now fit between all of them
(`optional_field_hides_no_padding_of_the_previous_one`), which a run of two digits still does.
