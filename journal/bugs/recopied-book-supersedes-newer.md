# A new copy of a replaced book displaced the newer one

Found by an independent model tester.

## How it showed

After `book switch` at the first agent, the second got its former export again with a new modification time, as from a repeated download. The first agent then refused its newer book, and 3 of 3 new debtors were approved. Release b509b2b declined them.

## Cause

[The stamps of books](two-agents-different-books.md) are ordered by modification time alone.

## Fix

A file with the digest of the agent's last book needs confirmation if the bank's newest book has another. Such a copy is not announced before the agent
has a lease, so an agent that was down first hears of the newer book. Each agent also stores the digests of the last 1,000 replaced books, and a book of at
least 100 rows with one of them needs confirmation. A smaller one can return to former rows by an ordinary edit.

## Test

`new_copy_of_a_book_that_a_sibling_has_replaced_needs_a_confirmation`, `new_copy_of_the_last_book_is_not_the_newest_before_the_agent_has_a_lease` and
`replaced_export_with_a_new_modification_time_needs_a_confirmation`.

## Cost

A deliberate return to a former book needs a confirmation.

## What remains

An old export that no agent has accepted has the same bytes and times as a current one. `old_export_that_equals_a_current_one_is_refused` builds both, and
is expected to fail.
