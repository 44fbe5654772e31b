# A funding and a deletion both succeeded

CLAIM12, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** Two agents answered 200 and 204, and the deleted hold never expired.

**Cause.** Each read its own memory, and then wrote unconditionally.

**Fix.** An agent fetches the hold's changes from each sibling before it decides, which aborts that sibling's attempts. Changes have versions. The model showed that a first version was wrong: it decided again after a fence, and answered 409 although it had deleted a claim.

**Test.** `funding_and_deletion_at_two_agents_never_both_succeed`, `unconfirmed_funding_of_a_fenced_agent_does_not_replace_a_later_deletion`, and the model with `hold-change-without-abort.patch`.

**Cost.** One round trip between siblings for each change.
