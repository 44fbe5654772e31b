# An optional zero before punctuation split a borrower

**Found by** an independent model tester.

**Symptom.** Under `[0-9]{1,2}\.[0-9]{3}\.[0-9]{3}-[0-9K]`, `7.654.321-6` was approved although a book had the debtor `07.654.321-6`, and each had a budget.
So was `1-0234-0567` beside `01-0234-0567` under `[0-9]{1,2}-[0-9]{4}-[0-9]{4}`.

**Cause.** A zero counted as optional only if at most a check character followed its run of digits.

**Fix.** Groups of thousands before a check character are one number, so its optional zero is ignored in a book and refused in a request.
In any other ID with several fields, the other paddings are [ambiguous IDs](../docs/borrower-ids.md#ambiguous-ids), whose debt fails the check.

**Rejected.** Counting a single separator as grouping changed the canonical form of `X-01.0000`, as a comparison with 94ab1ff showed.

**Tests.** Cases of `format_decides_which_ids_are_one_borrower`, `request_with_an_optional_leading_zero_is_refused` and
`spellings_that_can_be_another_borrower_are_ambiguous`.

**Cost.** The second budget, that of `07.654.321-6`, is dropped. PostgreSQL runs the query for up to 128 more IDs if several fields have a variable length.

**What remains.** A field without a maximum length is not padded, since two such fields have thousands of paddings. Nor are more than 128 IDs looked up.
`field_without_a_maximum_length_hides_no_padded_spelling` is expected to fail.
