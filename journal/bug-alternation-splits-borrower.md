# A hyphen that only an alternation makes optional can split a borrower

**Found by** an independent model tester. It is open.

**Symptom.** Under `CL-[0-9]{7,8}-[0-9K]|CL-[0-9]{7,8}[0-9K]`, `CL-12345678-5` is approved although a CSV book has the debtor `CL-123456785`.
Under the equivalent `CL-[0-9]{7,8}-?[0-9K]` it is not.

**Cause.** `CL-12345678` matches too, so the hyphen counts as that of [an optional field](bug-optional-field-merges-borrowers.md).

**Not tried.** Removing such a hyphen would merge two borrowers under `B-[0-9]{4,6}|B-[0-9]{4,6}-[0-9]{2}`. A fix must tell the two patterns apart, or refuse both.

**Test.** `hyphen_that_an_alternation_makes_optional_does_not_change_the_borrower` is expected to fail.
