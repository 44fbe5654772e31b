# A required zero was removed after an optional slash

**Found by** an independent model tester.

**Symptom.** Under `[0-9]{6}/?[0-9]{3,4}`, the Czech birth number, `551011/230` was declined on the debt of `055101/1230`, whose own request got 422.

**Cause.** Without its slash the ID has nine or ten digits, so its zero seemed optional.

**Fix.** A zero stays if the pattern allows a separator at one fixed offset after it, both with and without the zero. The shorter ID then has other fields.

That first took the optional prefix of `([0-9]{3}-)?[0-9]{4,8}` for such a field, so a second model tester got the debtor `00123450` approved as `123450`.
A separator that is optional only with its field, or that can move, no longer counts.

**Test.** `zero_of_a_fixed_field_is_required_although_its_separator_is_optional`.

**Cost.** One match for each digit and each kind of separator in the pattern, for a zero that could otherwise be removed.
