# A borrower's amount appeared in `/readyz` and the log

LEAK3, found by an independent model tester.

**Symptom.** A book with the bank's first variable-rate loan, of 2468135 cents, was refused with "246813500% of the previous".

**Cause.** A previous sum of 0 counted as 1, so the percentage was the new sum. The baseline file also stored exact sums.

**Fix.** A sum is reported only as below 90% or above 150%. The baseline and the staging report store three significant digits.

**Test.** `only_amount_of_a_column_is_neither_reported_nor_stored`, in `crates/agent/src/positions/csv_book/profile.rs`.

**Cost.** The limits on sums are exact only to about 1%. The file's format is unchanged.
