# Batches on the slice

**Question.** On one 32-core machine, all processes compete for the same cores and memory, and the round trip is zero. So it cannot show what batches give on one-core workers with a network between them.
What are the capacity, and p50 and p99 at 500 checks/s and a 20 ms round trip, beside 1ae7cd0 on the same machines, and which role bounds them? The smallest cluster that answers this is one full shard, since the leader's and the agents' cost depend on its rate.
