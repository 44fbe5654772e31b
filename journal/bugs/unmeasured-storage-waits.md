# One bank's stalled or slow storage failed all banks' checks

HANG4, HANG5 and HANG6, found by an independent model tester.

## How it showed

| Bug | Fault at one bank | Other banks' checks |
|---|---|---|
| HANG4 | `fsync` stalls during the periodic save of the budget time | 796 of 797 got 429 |
| HANG5 | The CSV book's mount hangs | All failed for 10 s |
| HANG6 | Each `fsync` takes 1.5 s | 3 to 4% got 424 |
| HANG30, from an earlier model review | None: a charge waits for the ledger or a sibling | The healthy bank could be missing |

## Cause

The agent reported the age of its oldest write. That omitted the waits for the budget's lock and for the CSV loader, restarted at each step of a request, and included
the network calls of a charge.

## Fix

Each request sums its waits for the agent's own storage, and the agent reports the largest sum among the open requests. So whatever holds the lock, a check that has waited
2 s for storage has itself caused a delay of about 2 s. A PostgreSQL lookup still never counts, since its time depends on the borrower.
Remembering the time of finished requests was rejected: a bank would stay late after its recovery.

## Tests

`bank_whose_budget_store_fails_or_hangs_is_missing_and_not_ready`, `bank_whose_book_hangs_is_missing`, `stalled_write_counts_while_it_lasts`,
`charge_that_waits_for_the_ledger_is_no_delay_of_the_agent`.

## Cost

Two more entries in the meter for each contribution. A bank that loads a large unstaged book is missing from the checks that it used to fail.

## The audit log

It also wrote on the runtime's only thread, so a stalled disk stopped the agent's API and callbacks. It now has a thread of its own, and a write that takes 2 s fails `/readyz`.
`test_blocked_audit_write_does_not_block_the_api` shows it.

The budget store also read its tables and filled its journal on the runtime's thread. It now has a thread of its own, which costs a request two or three switches of thread.
`test_blocked_budget_write_does_not_block_the_api` shows it.
