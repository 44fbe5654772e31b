# The checks that had waited for a silent bank delayed each other

**Found by** the scheduler's model, as a regression against 28eb9ef9, and by a model's run with a starved agent.

**Symptom.** A bank that died at a round trip of 75 ms cost 2.08% of the checks of 30 s, where 28eb9ef9 had lost 0.22% of 15 s. An agent with 0.5% of a core made the shard refuse half of 200 checks/s.

| Cause | Fix |
|---|---|
| All waiting batches were leased at once, so the oldest shared their groups with all others | Batches whose cut-off is near keep a quarter of their spacing |
| The next rows were refused for the time that this backlog had taken, counted once for the collection and once for the evaluation, although it had drained | Each stage's predicted queue is at most the rows that are in it, at the rate at which rows now end |
| The shortest evaluation was forgotten within the silence, so rows without a chance were leased | It is forgotten in 10 s instead of 3 s |
| A starved agent that answered every 300 ms had few suspended rows at any time, so it got a batch for each row | The rows that it has answered late count too, and a batch for a silent bank may exceed a small window |

**Tests.** The `DeadBank` runs of `shared_host_refuses_nothing_at_the_peak` and `fast_shard_refuses_nothing_at_half_of_its_capacity` lose nothing, and both tests are unmarked. Other seeds lose up to 0.1%.
`starved_bank_gets_few_batches` has 27 batches in 2 s, and 110 without the fix.

**Cost.** Beside a starved bank, a check waits up to 100 ms for its batch.
