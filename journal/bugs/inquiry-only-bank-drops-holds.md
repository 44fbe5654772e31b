# A bank became inquiry-only while it had holds

CLAIM8, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** Its holds were listed and could be funded, and no check counted them.

**Cause.** `declare-no-book` tested only the source of positions.

**Fix.** For a lender it reads the agent's file, and refuses while that has a hold or no join. An inquiry-only bank's agent with a hold is not ready, as with a book, and a funding gets 422.

**Test.** `bank_with_a_hold_cannot_declare_that_it_has_no_book`.

**Cost.** A lender's agent must have run before the statement. A hold from between the statement and the activation is reported, and not counted: the statement is made offline, and a book can be added then too.
