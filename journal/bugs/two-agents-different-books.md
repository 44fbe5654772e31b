# A bank's second agent approved debtors from a replaced book

BOOK2, found by an independent model tester.

## How it showed

After `book switch` at one of two agents, the third check of a new debtor, or any check after the first agent stopped, was approved. Both agents were
ready.

## Cause

Each agent knew only its own file.

## Fix

Agents exchange and store the stamp of the newest book that any has accepted: its times, and a digest of its rows that ignores their order and all
settings. An older book with another digest is refused, by the same rule as [within one agent](switch-installs-older-book.md).

The first version had only that exchange. An agent that was down during a switch, and started after the other had stopped, still approved the debtor.
So the ledger now keeps the stamp too, with a masked digest, and an agent needs a lease of 4 s, which an answer of the ledger or of all other agents
renews. `book switch` returns once all others have the stamp, or the ledger has had it for 4 s.

Refusing alone would fail the third query of a 2 + 1 budget between the two switches of a rollout. So an agent whose staged book has the newest digest
answers from it. Asking the other agents at every contribution was rejected: a paused one would delay every check.

## Tests

`second_agent_never_answers_from_a_replaced_book_and_a_rollout_fails_no_check` and
`agent_that_has_not_reached_its_sibling_since_a_switch_approves_no_debtor`.

## Cost

Two requests of wire version 5, a command and a field of ledger format 4, and two small files. Only banks with several CSV agents pay: each agent asks
each other one every 250 ms, and each shard every second, and the ledger sees the times of their books. Agents that export separately, with different
rows, no longer both contribute. `book switch` takes about a second longer, or five if an agent is unreachable.

## What remains

Until an agent [has seen](refused-book-leaves-sibling-in-use.md) a file that came by a plain rename, no process knows of it, and the others answer from
theirs. Another agent gets the same messages from a paused agent with and without that rename, and must answer without it.
`second_agent_approves_no_debtor_after_a_plain_rename_at_the_first` shows both, and is expected to fail. Agents of b509b2b take no part.
