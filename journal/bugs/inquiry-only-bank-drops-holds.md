# A bank became inquiry-only while it had holds

CLAIM8, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** Its holds were listed and could be funded, and no check counted them.

**Cause.** `declare-no-book` tested only the source of positions.

**Fix.** For a lender it reads the agent's file, and refuses while that has a hold or no join. An inquiry-only bank's agent with a hold is not ready, as with a book, and a funding gets 422.

**Test.** `bank_with_a_hold_cannot_declare_that_it_has_no_book`.

**Cost.** A lender's agent must have run before the statement. A hold from between the statement and the activation is reported, and not counted: the statement is made offline, and a book can be added then too.

**Open.** `hold_from_after_the_statement_that_its_bank_has_no_book_counts` is an expected failure for that hold. These fixes were considered, and none was built:

| Option | Why not |
|---|---|
| An agent without a book takes no holds | A new lender's first application has one |
| `declare-no-book` leaves a mark that stops new holds | A sibling without the mark fences that agent and takes them, and an unused statement would stop them for good |
| A shard keeps asking a bank while its table has entries | Declined claims and closures have entries too, and with three shards one has no copy of a claim |
| The statement is a request to a running agent, which writes it to every shard's register | It would work, and needs a new route, a ledger format and a way to withdraw it |
