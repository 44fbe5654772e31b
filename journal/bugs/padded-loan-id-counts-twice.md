# A padded `loan_id` counted its loan twice

CLAIM13, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** A hold that was funded with trailing spaces was never replaced by its loan.

**Cause.** A CSV book trims its cells, and the funding was compared as it was.

**Fix.** IDs that differ only in outer spaces share the hash by which a funded loan is looked up. That also books stored holds, and a padded `varchar` of PostgreSQL, which another tester found after a first fix that trimmed only the funding. Their keys still differ, or a change of one such row would replace the other.

**Test.** `funded_loan_needs_one_of_its_borrowers_and_no_outer_spaces`, `loan_id_with_outer_spaces_is_found_and_replaced_by_itself`.

**Cost.** None.

## Other whitespace and other encodings

A model tester padded the ID with U+3000, which only the CSV reader trimmed. An ID in Windows-1252 or Shift_JIS never matched either, since the book escapes its bytes. A funding is now also looked up without any outer whitespace,
and in 15 legacy encodings. The loan must still be one of the hold's applicants'. Test: `funded_loan_is_found_in_any_encoding_and_with_any_padding`.
