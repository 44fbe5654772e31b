# Variable latency slows a callback backlog

**Found by** an independent model tester.

**Symptom.** A backlog drained at 23 to 33 callbacks per second, against 200 at a constant latency.

**Cause.** The backlog's window takes every slow attempt for a queue.

**Failed attempts.** 507aa46 shrank the window only after eight slow attempts in a row. Another model tester found that some fast responses then hid a queue, so
new callbacks took 2.5 s instead of 0.5 s. Shrinking it also when the mean duration rises gave 1.5 to 1.9 s, and was never committed. 507aa46 is reverted.

**Fix.** The window changes once for each round, by the round's mean duration. It shrinks in proportion, to the size that gives a queue of 100 ms at the same throughput, so fast responses hide no queue. A round lasts until its mean is certain enough, or 32 attempts.

These figures are from a model of the window and an endpoint, over 120 s, with one seed before and three after. No real endpoint was measured.

| Endpoint | Before | After |
|---|---|---|
| 200 ms, no queue | 239/s | 239/s |
| 50 to 300 ms, no queue | 31/s | 226 to 272/s |
| 0 to 1 s, no queue | 5/s | 23 to 61/s |
| Exponential with a mean of 200 ms, no queue | 23/s | 18 to 72/s |
| Two threads of 200 ms, and a fifth answered at once: longest wait | 1.2 s | 0.4 to 0.6 s |
| Four threads of 50 to 300 ms: longest wait | 0.47 s | 0.5 to 0.6 s |
| Four threads, exponential: longest wait | 0.44 s | 0.6 to 1 s |

**Tests.** `variable_latency_does_not_shrink_the_window`, which was an expected failure, and `fast_responses_hide_no_queue`.

**Still open.** The mean of 32 widely variable attempts is itself off by over 100 ms. `widely_variable_latency_does_not_shrink_the_window` is expected to fail.
