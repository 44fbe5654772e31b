# After an endpoint had hung, new callbacks waited behind those of the stall

**Found by** an independent model tester (TOOL5).

**Symptom.** An endpoint that takes 1 s for a callback answered nothing for 15 s, at 30 checks/s. Afterwards the callbacks of new checks started up to 7 s late.

**Cause.** A callback stayed in the FIFO queue of new ones, however long it had waited. Only a `Retry-After` pause moved that queue to the backlog.

**Fix.** The newest page of new callbacks starts first, and the agent keeps polling while its attempts are all in use. So a new callback waits at most for one attempt to end.
Beyond 16,384 queued ones, they join the backlog.

**Failed attempt.** "Move a callback that newer ones have overtaken to the backlog" did that with every page. Another model tester found that a burst of 600 checks then took 70 to 95 s
instead of 6 s, since [variable latency shrinks the backlog's window](variable-latency-throttles-backlog.md). I had seen the risk, and had judged it only for a constant latency.

**Tests.** `new_callbacks_overtake_those_of_a_stall`, which was an expected failure, and `burst_of_many_pages_uses_every_attempt_for_new_callbacks`, in `crates/agent/src/callbacks/schedule/tests.rs`.

**Cost.** An endpoint that cannot keep up gets its callbacks newest first, and the agent holds up to 16,384 of them for each shard instead of 512.
