# A table that pads its IDs with optional zeros hid debt

A variant of BOOK13, found by an independent model tester.

**Symptom.** Under `[0-9]{7,8}-[0-9K]`, a PostgreSQL table had the probe `15480014-K` and the debtor `01234567-4`. That request got 422 with the
advice to omit the zero, and `1234567-4` was approved.

**Cause.** A probe whose number fills the padded length does not show whether the table pads shorter ones.

**Fix.** A borrower is also looked up padded to the length of each probe, if the format makes that the same borrower. Two different debts fail the
job.

**Test.** `test_table_that_pads_its_ids_hides_no_debt` and `test_id_of_another_length_is_no_padded_spelling`, in
`clients/python/tests/test_borrower_id_format.py`.

**Cost.** Under a format with optional zeros, one more lookup for each longer length among the probes. Padding to a length that no probe has is still
not found.

`test_id_that_is_padded_to_a_length_of_no_probe_is_found` shows that, and is expected to fail.
