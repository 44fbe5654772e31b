# A list or a masked ID became another borrower's ID

BOOK12, found by an independent model tester.

**Symptom.** Under `[1-9][0-9]{3,11}`, a book with the cells `1001/1002` and `4000****7899` was accepted, and their debtors were approved.

**Cause.** The canonical form removes all punctuation from eight or more digits, and the format was matched against that.

**Fix.** A format joins the parts of a text only across characters that group digits, only if no part is an ID by itself, and never together with
padding. Thousands separators remain an exception, since spreadsheets write them, unless commas or spaces separate parts that are all IDs, as in
`101,102`. The canonical form is unchanged, because audit digests store it.

**Test.** `lists_masks_and_suffixes_are_not_joined_into_an_id` and `list_that_looks_like_a_grouped_number_is_not_joined_into_an_id`, in
`crates/protocol/src/borrower_id/tests.rs`.

**Cost.** Under a pattern of variable length such as `[0-9]+`, `123-45-6789` is refused in books and requests. A fixed length accepts it.
The same holds for `101,102` as a spelling of 101102.
