# A required zero was removed after an optional slash

**Found by** an independent model tester.

**Symptom.** Under `[0-9]{6}/?[0-9]{3,4}`, the Czech birth number, `551011/230` was declined on the debt of `055101/1230`, whose own request got 422.

**Cause.** Without its slash the ID has nine or ten digits, so its zero seemed optional.

**Fix.** A zero stays if the pattern allows a separator at one fixed offset after it, both with and without the zero. The shorter ID then has other fields.

That first took the optional prefix of `([0-9]{3}-)?[0-9]{4,8}` for such a field, so a second model tester got the debtor `00123450` approved as `123450`.
A second fix asked the rule for separators, which a third tester passed with `C([0-9]{3}-)?[0-9]{4,8}`. A separator now counts only if the ID matches
neither without the digits before it, nor without those after it.

**Test.** `zero_of_a_fixed_field_is_required_although_its_separator_is_optional`.

**Cost.** One match for each digit and each kind of separator in the pattern, for a zero that could otherwise be removed.

## The zero of an optional prefix

**Symptom.** Under `([0-9]{3}-)?[0-9]{4,8}`, `012-34567` got 422. b509b2b served it, as the borrower `1234567`.

**Cause.** The pattern also matches it without the hyphen, and then without the zero.

**Fix.** The request is accepted and keeps its search key, and so its budget. It gets only the debt of rows with its own spelling. Debt under another
spelling with that key fails the check.

**Rejected.** Keeping the zero in the key would separate `01234567-8` from `012345678` under `[0-9]{8}-[0-9]|[0-9]{8,9}`, and so miss debt.

**Tests.** `zero_of_an_optional_prefix_is_required` and `debt_of_an_ambiguous_id_is_neither_missed_nor_merged`.

**Cost.** A CSV book with `012-34567` now fails the check of `1234567`. PostgreSQL is not asked for the prefixed spelling in that check.
