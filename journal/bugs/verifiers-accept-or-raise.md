# TOOL6: `bulwark verify` accepted a repeated member, and the verifiers raised undocumented errors

**Found by** an independent model tester.

**Symptom.** A line with two `request` members was valid. For a mistyped or missing member, the Python and TypeScript verifiers raised `TypeError`, `KeyError` or `ValueError`. No altered verdict was accepted.

**Cause.** The command left duplicates to the typed parser, which skips unknown members. The verifiers checked types member by member.

**Fix.** The command refuses a repeated member at any depth. Each verifier converts such errors once, at its entry.

**Test.** `repeated_member_is_found_at_any_depth`, `test_altered_member_raises_no_other_error`, and "an altered member raises no other error" in TypeScript.
