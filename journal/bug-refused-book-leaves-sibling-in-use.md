# A second agent answers from the former book while the first refuses a newer one

Found by an independent model tester.

## How it showed

A newer book that was malformed, or needed confirmation, was renamed over the first agent's only. That agent became unready, and the second approved 3 of 3 new debtors from its former book. A bank's only agent would have been missing instead.

## Cause

Agents exchange [the stamps](bug-two-agents-different-books.md) of accepted books only.

## Fix

Open, and no fix was implemented. Announcing a refused file needs a stamp without a digest, and would let one half-written file at one agent stop all of a bank's agents.

## Test

`second_agent_approves_no_debtor_while_the_first_refuses_a_newer_book`, which is expected to fail.

## Cost

None.
