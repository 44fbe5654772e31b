# `book switch` installed a book that the agent refused

BOOK41, found by an independent model tester.

## How it showed

Only the operator could read `PATH.confirm`. The command succeeded, and the bank was out.

## Cause

The command applied the rule with its own permissions and settings.

## Fix

The staging report has the agent's decision too, with the version of the confirmation that it saw, so the command takes no refusal that predates a
confirmation. An unreadable confirmation is named.

## Tests

`switch_fails_if_only_the_agent_refuses_the_book`.

## Cost

After a confirmation the command waits up to a second.
