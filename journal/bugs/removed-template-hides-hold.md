# A hold counted for nobody after its template was removed

CLAIM4, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** A hold for `cust-123456789` no longer counted for `123456789` once only that spelling remained.

**Cause.** A claim stored the submitted text, which was parsed again under the present schemes.

**Fix.** It also stores the key text and the reduced fields. It counts under each spelling that still parses, and otherwise for every ID with those fields. For a claim of 28eb9ef9, the digits stand for the fields.

**Test.** `hold_counts_after_the_template_of_its_spelling_is_removed`.

**Cost.** Format version 2. The last fallback can decline a borrower whose ID differs only in zeros or in the template.
