# A use of `$1` without a type became text, and missed co-borrowers

A regression from the fix of BOOK11, found by an independent model tester.

**Symptom.** With a `bigint` column, `borrower = $1 OR parties @> jsonb_build_array($1)` approved a co-borrower whom b509b2b declined. `ARRAY[$1]` there was an outage.

**Cause.** Each use was inferred with NULL in place of the others, and fell back to `text`. A JSON string equals no JSON number, and `ARRAY[NULL]`
broke the inference of every other use.

**Fix.** The other uses have the type that the server gives a shared parameter. A use that does not accept `text` has that type too. A use that
accepts both a number and text needs a cast: a number would lose leading zeros in `concat`, and text misses a JSON number.

**Test.** `test_use_of_a_numeric_id_without_a_type_hides_no_debt`, in `clients/python/tests/test_borrower_id_format.py`.

**Cost.** Such a query needs the cast before the upgrade; `bulwark book check-database` shows it. A health check of a query with several uses has at
least one more round trip.
