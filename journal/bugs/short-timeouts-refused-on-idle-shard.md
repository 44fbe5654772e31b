# An idle shard refused a small burst with short timeouts

Found by an independent model tester, in the fix of `simultaneous-burst.md`. No release has it.

## How it showed

One bank submitted 20 checks at once to two idle groups, three times. With `timeout_ms` 500, 33 of 60 got 429, and with 400, 37. With 1,000 all succeeded within
0.15 s. Release b509b2b refused none.

## Cause

The backlog rule takes an idle shard's rate to be 17 jobs/s for each group, and multiplies that by the job's time. Below about 0.6 s of timeout, that is under half of what
the credits allow, and the job has no time for a second submission.

## Fix

One window of jobs always passes, as the credits promise.

## Tests

`burst_with_a_short_timeout_within_the_window_is_not_refused`. On real processes, all 60 checks succeed with each timeout.

## Cost

As in b509b2b, jobs with short timeouts can expire behind one window on a shard that is really that slow.
