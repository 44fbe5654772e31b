# TEST2: the simulated overload tests omit a failing case

**Found by** a model's review of the tests.

**Symptom.** With ledger links at 25 Mbit/s and timeouts of 60 s, the run exceeds the simulator's limit on messages. The tests also run one seed, and exempt
jobs that are not saved in the first 6 s.

**Causes.** While any result was provisional, the leader requested a tick after each applied entry. On full links one always is, so the ticks in flight multiplied.
The exempted jobs waited 2 s behind the copies of the cold start.

**Fix.** While a tick is in flight, only a newer result or a timeout requests another. An agent [limits its own open submissions](simultaneous-burst.md#full-ledger-links). The exemption is deleted.

**Tests.** `overload_of_faster_ledger_links_with_the_longest_timeout_is_refused` no longer hits the limit. `overload_of_the_ledger_links_is_refused` runs three seeds; the third failed without
the agent's limit. The other cases run one seed, and the goodput is still measured over 18 s, since batches of triples finish together.

For a while the simulated banks submitted a `Backlogged` job again, which changed the workload of a failing test. They submit once again, as in b509b2b, and the
[leader's longer hold](outdated-round-trip-refuses-jobs.md#bursts-at-an-idle-shard) passes that test. `overload_of_the_worker_cpus_is_refused` then failed: between two batches of triples the
window was empty for two heartbeats, and the small bank's jobs could wait only 350 ms. While triples are short, a bank within an equal share now keeps its ordinary wait.

**Cost.** The first test now runs to its end, which took five minutes of one busy core.
