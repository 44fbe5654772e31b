# A hyphen that only an alternation makes optional can split a borrower

**Found by** an independent model tester.

**Symptom.** Under `CL-[0-9]{7,8}-[0-9K]|CL-[0-9]{7,8}[0-9K]`, `CL-12345678-5` is approved although a CSV book has the debtor `CL-123456785`.
Under the equivalent `CL-[0-9]{7,8}-?[0-9K]` it is not.

**Cause.** `CL-12345678` matches too, so the hyphen counts as that of [an optional field](optional-field-merges-borrowers.md).

**Fix.** A field counts as optional only if it can also be omitted when the field on the other side is shorter. `CL-1234567-5` matches and `CL-1234567`
does not, so the check character is required. Under `B-[0-9]{4,6}|B-[0-9]{4,6}-[0-9]{2}` the last field can always be omitted, so its hyphen stays.

That merged `B-123456-78` with `B-12345678` under `B-[0-9]{5,8}(-[0-9]{2})?|B-[0-9]{4}-[0-9]{2}`, as a model tester suspected from reading. A field that the
pattern writes as an optional group now always keeps its separator.

**Test.** `hyphen_that_an_alternation_makes_optional_does_not_change_the_borrower`, and four more patterns in
`optional_hyphen_beside_a_required_one_does_not_change_the_borrower`.

**Cost.** Up to two more matches for each character beside a separator that could be removed.
