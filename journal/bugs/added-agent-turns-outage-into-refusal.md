# An added agent turned its bank's outage into a refusal of every check

HANG23, found by an independent model tester.

## How it showed

A second agent was added without a copy of the counts, and the first one died. All checks of new borrowers got 424 `budget_exhausted`.

## Cause

An added agent's share starts exhausted, and that gave the same refusal as a submitter's own queries.

## Fix

If none of the submitter's queries counts in the bucket, the refusal comes from the floor or a share of 0, and the agent signs an outage statement with it. The ledger still
needs each other agent of the bank to be late or to sign, so a submitter that has exhausted a running agent's share gets a 424.

## Tests

`bank_whose_running_agent_has_no_share_of_the_budget_is_missing`.

## Cost

None.
