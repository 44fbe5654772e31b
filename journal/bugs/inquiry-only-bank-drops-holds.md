# A bank became inquiry-only while it had holds

CLAIM8, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** Its holds were listed and could be funded, and no check counted them.

**Cause.** `declare-no-book` tested only the source of positions.

**Fix.** For a lender it reads the agent's file, and refuses while that has a hold or no join. An inquiry-only bank's agent with a hold is not ready, as with a book, and a funding gets 422.

**Test.** `bank_with_a_hold_cannot_declare_that_it_has_no_book`.

**Cost.** A lender's agent must have run before the statement.

## A hold from between the statement and the activation

The statement is made offline, so it cannot show that no hold follows it.

**Fix.** The statement now covers only the book. A shard refuses the claims of an inquiry-only bank in its log, and keeps asking a former lender until its register says that it has no holds. An agent writes that once it has
the revision, has read every shard since, and has no hold. A shard logs a request's revision before it answers, so no claim follows that read.

| Rejected | Why |
|---|---|
| An agent without a book takes no holds | A new lender's first application has one |
| `declare-no-book` leaves a mark that stops new holds | A sibling without the mark fences that agent and takes them, and an unused statement would stop them for good |
| A shard keeps asking a bank while its table has entries | Declined claims and closures have entries too, and with three shards one has no copy of a claim |
| The statement is a request to a running agent | It needs a new route, and a way to withdraw it |

**Tests.** `hold_from_after_the_statement_that_its_bank_has_no_book_counts`, on processes, was an expected failure. Also `holds/role_change.rs` and `inquiry_only_bank_gets_no_claim_and_may_have_holds_until_its_report`.

**Cost.** A field in the register. A former lender's agent must run for about a second after the activation, and after the upgrade, or the addition or the restore of a shard. Until then that shard's checks ask it.
