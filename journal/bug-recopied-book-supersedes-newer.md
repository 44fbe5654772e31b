# A new copy of a replaced book displaced the newer one

Found by an independent model tester.

## How it showed

After `book switch` at the first agent, the second got its former export again with a new modification time, as from a repeated download. The first agent then refused its newer book, and 3 of 3 new debtors were approved. Release b509b2b declined them.

## Cause

[The stamps of books](bug-two-agents-different-books.md) are ordered by modification time alone.

## Fix

A file with the digest of the agent's last book needs confirmation if the bank's newest book has another.

## Test

`new_copy_of_a_book_that_a_sibling_has_replaced_needs_a_confirmation`.

## Cost

A deliberate return to the former book needs a confirmation if it starts at an agent that never had the newer one. An export older than the agent's last book, or a copy that it accepts before it has heard of the newer book, still counts as the newest.
