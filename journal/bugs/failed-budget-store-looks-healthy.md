# An agent that refused every contribution was ready

A monitoring fault, found by an independent model tester.

## How it showed

An agent started without the `checkpoint` of its query budget. All of the other banks' checks were incomplete, and its `/readyz` was 200.

## Cause

Errors of the query budget and the audit log were only logged.

## Fix

Both are faults in `/readyz`, so `BulwarkNotReady` fires. The agent waits for its budget store twice a second as a request does, which also shows a stalled disk.
Only a request tests the audit log, so its error counts for 10 s.

## Tests

`damaged_journal_restores_no_query`, `bank_whose_budget_store_fails_or_hangs_is_missing_and_not_ready`.

## Cost

An agent is not ready for 10 s after its last audit error.
