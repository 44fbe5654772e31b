# The documented ID formats approved short and padded IDs

BOOK4, found by an independent model tester.

**Symptom.** Under the manual's format, with `width` and Luhn, `0` and 13 of 169 debtors' IDs with a dropped digit were approved. Under the example
plan's `b-[0-9]+`, so was `b-01` for the debtor `b-1`.

**Cause.** A check digit was taken as proof that a short request had lost a zero, but one in ten passes by chance. Optional leading zeros were refused
only in a plain number.

**Fix.** A request is never padded, and a number of only zeros is refused. If the format allows an ID with one leading zero less, a request is refused
and a book's cell is read without the zero. That also protects clusters that copied the former example; the plan now has `b-(0|[1-9][0-9]*)`.

**Rejected.** Converting the request `b-01` to `b-1`: a table that stores `b-01` would lose debt that the release found, and its stored budget would
have another key. Applying the rule to every run of digits would refuse ordinary hexadecimal IDs.

**Test.** `request_is_never_padded_and_never_only_zeros` and `request_with_an_optional_leading_zero_is_refused`, in
`crates/protocol/src/borrower_id/tests.rs`.

**Cost.** Desks must send leading zeros under `width`. A consortium with padded IDs and a pattern such as `b-[0-9]+` must fix the number of digits
before the upgrade, which keeps its budgets.
