# A bank within its share was refused during a cold start

Found by the simulator's overload tests, after unrelated changes had shifted their timing.

## How it showed

At four times the capacity of the ledger's links, the bank with 4% of the load got one 429, about 2 s after a cold start.

## Cause

A bank's limit counts jobs in flight. The large banks' first overshoot raised the delay to 1.9 s, so the small bank had more jobs in flight at the same
rate, just when the window lost its headroom.

## Fix

Unless a bank offers clearly more than its share carries at the target delay, its limit grows with the delay above that target.

| Tried in the queueing model | Result |
|---|---|
| Counting jobs in flight as usage | Light banks lost 22 of 2,117 jobs, above the test's 1%. |
| The fix, by the offered rate alone | A bank with a long queue and no new checks counted as small. Three tests failed. |
| The fix, with queued jobs as demand, and margins of 1, 1.25 and 1.5 | All pass. It uses the existing margin of 1.5. |

## Tests

`overload_of_the_ledger_links_is_refused` and `overload_of_faster_ledger_links_is_refused`, unchanged.

## Cost

While the delay is above the target, small banks can exceed the window in that proportion.
