# A paused submitter blamed a bank that had answered

RESULT24, found by an independent model tester.

## How it showed

A submitter was paused from 0.1 to 2.3 s of a check. It answered 424 `no_answer` for a bank whose answer was in its socket, in 15 of 18 checks.

## Cause

After the pause, the collection's timer fired before the transport had read the sockets.

## Fix

A timer that fires over 50 ms late at the end of the collection extends it once, by at most 100 ms. If the pause took most of the collection time, a bank's timeout is a 503
that names no bank.

## Tests

`paused_submitter_blames_no_bank_that_has_answered`.

## Cost

Up to 100 ms for such a check.
