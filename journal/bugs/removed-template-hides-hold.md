# A hold counted for nobody after its template was removed

CLAIM4, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** A hold for `cust-123456789` no longer counted for `123456789` once only that spelling remained.

**Cause.** A claim stored the submitted text, which was parsed again under the present schemes.

**Fix.** It also stores the key text and the reduced fields. It counts under each spelling that still parses, and otherwise for every ID with those fields.

**Test.** `hold_counts_after_the_template_of_its_spelling_is_removed`.

**Cost.** Format version 2. The last fallback can decline a borrower whose ID differs only in zeros or in the template.

## A claim of 28eb9ef9

A second model tester removed `es9{8}A` after the upgrade, and a funded hold for `ES12345678Z` no longer counted for `12345678Z`. Such a claim has only the submitted text, and its digits stood for the fields.

It now counts for each text that can have been its fields: without letters at either end or between its digits, and without as few outer digits as the present schemes need. Completing the claim at the upgrade was rejected,
since the shards keep its former entry, and the schemes can change before the first start. A template with a literal digit between two fields is not covered.
Test: `applicant_of_format_version_1_is_found_without_the_literals_of_its_template`.
