# Equal spellings missed debt, and distinct IDs shared it

BOOK13, found by an independent model tester.

**Symptom.** Under `[0-9]{7,8}-[0-9K]`, `1234567-4` missed a book's `01234567-4`. Under `[0-9]{6}-?[0-9]{4}`, `200000-0002` missed `2000000002` in
PostgreSQL. Under a format of 11 or 14 digits, `43069000100` got the debt of `00043069000100`.

**Cause.** The search key lost its zeros all at once, and only together with the punctuation. `$1` kept the request's punctuation.

**Fix.** Zeros are removed one at a time while the format allows it, so two lengths with a gap stay apart. PostgreSQL gets probes and borrowers
without optional punctuation, so the probes show that the table has that form. A request that has such punctuation is also looked up as written, and
two different debts fail the job, as in a CSV book.

**Rejected.** Querying only the reduced spelling: under a loose pattern, a probe without punctuation would pass while rows with it lost debt that the
release found.

**Test.** `format_decides_which_ids_are_one_borrower` and `leading_zeros_select_one_of_two_lengths`, in `crates/protocol/src/borrower_id/tests.rs`;
`test_optional_punctuation_hides_no_debt`, in `clients/python/tests`.

**Cost.** Two lookups for a request with optional punctuation. A bank whose table has such punctuation is unavailable until the pattern requires it or
the query ignores it.

**An optional separator beside a required one**, as under `A-[0-9]{3}-?[0-9]{3}`, still gave two borrowers, since punctuation was removed only all at
once. Each separator is now removed if the pattern makes it optional at that offset alone. Removing every optional one would join `b-1-23` and `b-12-3`.
`optional_hyphen_beside_a_required_one_does_not_change_the_borrower` tests both. An ID with several separators costs one more match for each, and in a
CSV book the other spelling of an ID with letters fails its check.
