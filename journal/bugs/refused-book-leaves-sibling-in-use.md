# A second agent answered from the former book while the first refused a newer one

Found by an independent model tester.

## How it showed

A newer book that was malformed, or needed confirmation, was renamed over the first agent's only. That agent became unready, and the second approved 3 of 3 new debtors from its former book. A bank's only agent would have been missing instead.

## Cause

Agents exchanged [the stamps](two-agents-different-books.md) of accepted books only.

## Fix

Before it loads a file, and when it refuses one, an agent announces the file's modification time with a digest of zeros. No agent uses an older file
until a book with that time or a later one is accepted. The ledger keeps that stamp like any other. Each agent keeps the newest accepted stamp beside it,
which [a new copy of a replaced book](recopied-book-supersedes-newer.md) is compared with. `book switch` loads nothing, so it announces no such stamp.

## Test

`second_agent_approves_no_debtor_while_the_first_refuses_a_newer_book`, `sibling_refuses_its_book_while_a_newer_one_is_loaded` and
`only_agent_returns_from_a_refused_file_to_the_previous_book`.

## Cost

One faulty file at `PATH` of one agent takes the bank out, as it does with a single agent, until any agent gets a valid book with a later time.

## A copy of the former book

The stamp of an unfinished file exceeds the newest book's only by its change time, so `cp -p` of the former book at another agent superseded it for good.
The agent with the unfinished file now raises its stamp above that copy's: `copy_of_the_former_book_does_not_supersede_an_unfinished_successor`.
Until its next look at the file the other agent answers, as after a plain rename.
