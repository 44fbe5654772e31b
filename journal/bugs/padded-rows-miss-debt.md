# A table that pads its IDs with optional zeros hid debt

A variant of BOOK13, found by an independent model tester.

**Symptom.** Under `[0-9]{7,8}-[0-9K]`, a PostgreSQL table had the probe `15480014-K` and the debtor `01234567-4`. That request got 422 with the
advice to omit the zero, and `1234567-4` was approved.

**Cause.** A probe whose number fills the padded length does not show whether the table pads shorter ones.

**Fix.** One statement looks the borrower up with every number of zeros that the format makes optional. Two different debts fail the job. A first
fix padded only to the length of each probe, and missed `00001002` beside the probe `1001`.

**Rejected.** Refusing a pattern with unlimited zeros. The consortium would exclude them from the pattern, and the same rows would stay hidden.

**Test.** `test_table_that_pads_its_ids_hides_no_debt`, `test_id_that_is_padded_to_a_length_of_no_probe_is_found` and
`test_id_of_another_length_is_no_padded_spelling`, in
`clients/python/tests/test_borrower_id_format.py`.

**Cost.** One more run of the query for each optional zero, unless `$1` is a number. That is one under `[0-9]{7,8}-[0-9K]`, and up to 127 under `[0-9]+`,
where a slow query then fails the health check, with an error that names the pattern. An unindexed foreign table under constant reloads then gave no
verdict. `book check-database` prints the number of spellings.
