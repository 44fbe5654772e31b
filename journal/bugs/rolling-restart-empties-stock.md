# The documented rolling restart emptied the stock

**Bug.** HANG19, found by an independent model tester.

**How it showed.** On a 50 ms network, each member was restarted once the previous one was ready. Of 1,400 checks, 6 to 13 expired and 504 to 796 got
429.

**Cause.** A member was ready with one batch. The third restart left the old pool with two holders. A restarted member's first batch also takes
about 40 round trips, on new connections, so it was found slow and no longer counted as a holder.

**Fix.** A restarted member is ready once the coordinator finds that the stock survives another dropout: three quarters of a pool, or all the stock
that there is, has four holders. The second case keeps an overloaded group from waiting for ever. Until then the pool refills at full speed. For 64 round trips after
an epoch's first batch, only a stall makes a seat slow.

**Rejected or failed.** The readiness rule alone: the paced refill adds only an eighth of the demand, so in the test the second member was not ready
after 10 s. With the full-speed refill
but no warm-up, real processes still refused 427 and 563 checks, with six false detections. A warm-up in multiples of the minimum round trip left two, and
3 expired jobs: the warm-ups in that run's log were too short for 50 ms, so it uses the median.

**Test.** `restarted_member_is_not_slow_while_its_connections_start` and
`restart_of_each_member_once_the_previous_is_ready_keeps_the_stock`.

**Cost.** A trial lasts 48 round trips longer, and a seat that is slow from the start of an epoch is found after 64 round trips, if that exceeds a second.
Some steps of a rolling restart wait for a refill, which competes with running jobs. No format changes: `is_stocked` has a stricter meaning.
