# After an endpoint had hung, new callbacks waited behind those of the stall

**Found by** an independent model tester (TOOL5).

**Symptom.** An endpoint that takes 1 s for a callback answered nothing for 15 s, at 30 checks/s. Afterwards the callbacks of new checks started up to 7 s late.

**Cause.** A callback stayed in the FIFO queue of new ones, however long it had waited. Only a `Retry-After` pause moved that queue to the backlog.

**Fix.** The queue of new callbacks holds one page: a callback that has not started when a newer page arrives joins the backlog.
An age limit would need a timing constant. A LIFO queue would leave all 48 attempts to the old callbacks, so a new one would still wait for a response.

**Test.** `new_callbacks_overtake_those_of_a_stall` in `crates/agent/src/callbacks/schedule/tests.rs`, which was an expected failure.

**Cost.** A burst of more than 48 concurrent callbacks that spans several pages is partly delivered in the backlog's window, which starts at 4 attempts and doubles with each response time.
