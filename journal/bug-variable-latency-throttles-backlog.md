# An endpoint with variable latency got its backlog slowly

**Found by** an independent model tester.

**Symptom.** At an endpoint without a queue and with a mean latency of 0.2 s, a backlog drained at 23 to 33 callbacks per second. With a constant 0.2 s it drained at 200.

**Cause.** The backlog's window shrank after each attempt that took 100 ms longer than the shortest, so variance counted as queueing.

**Fix.** A queue delays every attempt, so the window shrinks only from the eighth consecutive slow one.

**Test.** `variable_latency_does_not_shrink_the_window`, in `crates/agent/src/callbacks/backlog_window.rs`.

**Cost.** A real queue starts to shrink seven attempts later.

**Regression.** Another model tester found that a few fast responses then hid a queue, and new callbacks took 2.5 s instead of 0.5 s. The window now also shrinks when the
mean duration rises (`fast_responses_do_not_hide_a_queue`).
