# Variable latency slows a callback backlog

**Found by** an independent model tester.

**Symptom.** A backlog drained at 23 to 33 callbacks per second, against 200 at a constant latency.

**Cause.** The backlog's window takes every slow attempt for a queue.

**Failed attempts.** 507aa46 shrank the window only after eight slow attempts in a row. Another model tester found that some fast responses then hid a queue, so
new callbacks took 2.5 s instead of 0.5 s. Shrinking it also when the mean duration rises gave 1.5 to 1.9 s, and was never committed. 507aa46 is reverted.

**Test.** `variable_latency_does_not_shrink_the_window` is expected to fail. The bug is open.
