# Batches on 400 workers

**Questions.** One machine cannot run 400 workers at their rate, and the slice has one leader. So neither shows what four leaders cost the same 60 agents.

1. Do 400 one-core workers sustain 6,000 checks of all banks per second, and 90% of the slice's rate for each group? What bounds them? This needs the full size.
2. What do the faults of `docs/operators/outages.md` cost at half of a shard's capacity, with packets that are really delayed and dropped? On one machine that rate starves the host. The slice answers this.
3. Is each role's memory flat over 30 minutes at a shard's peak? The slice answers this too.
4. What are the latency and each group's capacity at an MTU of 1,500, where the packets cost more than the arithmetic?
