# A bank's second agent approved debtors from a replaced book

BOOK2, found by an independent model tester.

## How it showed

After `book switch` at one of two agents, the third check of a new debtor, or any check after the first agent stopped, was approved. Both agents were
ready.

## Cause

Each agent knew only its own file.

## Fix

Agents exchange the stamp of the newest book that any has accepted: its times, and a digest of its rows that ignores their order and all settings.
They do so at the start, before the first contribution, after each new book and every 250 ms, and store the stamp. An older book with another digest
is refused, by the same rule as [within one agent](bug-switch-installs-older-book.md). `book switch` returns after that exchange.

Refusing alone would fail the third query of a 2 + 1 budget between the two switches of a rollout. So an agent whose staged book has the newest digest
answers from it. Asking the other agents at every contribution was rejected: a paused one would delay every check.

## Tests

`second_agent_never_answers_from_a_replaced_book_and_a_rollout_fails_no_check`.

## Cost

A message of wire version 5, which agents of b509b2b do not get, and two small files. Agents that export separately, with different rows, no longer
both contribute. After a start the first contribution can wait up to 1 s, and `book switch` takes up to about 2 s longer.

## What remains

An agent that has reached no other since a switch answers from its own book:
`agent_that_has_not_reached_its_sibling_since_a_switch_approves_no_debtor` is expected to fail. Refusing then would take the bank out whenever one
agent is down; the stamp would have to be in the ledger's replicated state. After a plain rename the others hear of the book only once it is loaded.
An old export with a new modification time looks like a deliberate return to it.
