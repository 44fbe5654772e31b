# Adding shards to a running cluster

A [slot table](slot-table.md) has since replaced the forwarding rules. The encoding of IDs is still the one chosen here.

## The problem

`authority add` accepted the processes of a new shard, which then got no jobs, since `shard_table` is fixed. While that shard was down, a restarted agent
answered 503 for readiness, statements and the key set. The hard part is the idempotency key: a job ID is a PRF of the key, keys are kept for ever by default, and
a retry can reach another agent of the bank with another topology. So something must know, for every new key, that no earlier shard has it.

## Options

All were judged on paper; only the last was built.

| Option | Why not |
|---|---|
| A new `shard_table` in the topology, active from a stated time | Agents with different revisions create one key in two shards. A timer only makes that unlikely. |
| Move the retained jobs of a range to the new shard | Cursors are per-shard sequence numbers, fee totals and outboxes are per shard, and up to 100 million entries would travel. A second replication protocol. |
| Copy a Bloom filter of the old IDs to the new shard | Removes most lookups, and adds a transfer, a stored format and a fallback for false positives, which is the lookup again. |
| The old shard logs a fence, and the job keeps its ID in the new shard | This was the first plan. The ID then no longer names the shard: every read, contribution, seal and refund must walk the chain. Worse, the query budget gives a retry of one ID for free because "the ledger evaluates one job per ID". A dishonest submitter skips the lookup, submits one ID to both shards and gets two verdicts for one unit. Closing that needs either calls between shards or a shard number in the stored budgets. |
| The old shard logs a fence, and **the key gets another ID** that names the new shard | Chosen |

With the last option the function from job ID to shard stays fixed, so contributors, workers, sealing, budgets and the ledger's validation do not change. Only the path from a key to its ID
is new. It protects nobody but the submitter, so it can be left to the submitter's agent: one that cheats has two IDs and pays two units.

## Details, and what was wrong first

- **No free IDs.** Released IDs are 128 uniform bits, so an ID that names a shard takes a marker, and some old ID may have it. Marker 48 bits, shard 8, key 72. Computed, not measured: one of 10^8 old jobs is unreadable with
  probability 4 * 10^-7, and two keys of one of 60 banks collide (a 422) among a shard's 10^8 jobs with 2 * 10^-8. A shorter marker that counts only if the topology has the shard was rejected: a replica
  with an old revision would admit the ID, the contributor would later ask the other shard, and be told that its contribution was unused.
- **The first matching rule wins, not the newest shard.** If shard 2 is ready before shard 1, a key goes 0 to 2. Were it later sent 0 to 1, shard 1 would create it again before it has its own rule for 2.
  With log order each hop is immutable. A rule's hash does not depend on the source, so the final shard is the same in either order.
- **Who starts it.** A second operator command would be simpler, and `authority add` alone would still do nothing. The leader logs the rule once every agent that answers heartbeats has reported the shard as usable, as for a policy.
  That is only for availability; safety needs no agreement on topologies, shares or times. The topology's format did not change.
- **A new shard's policy version** would have counted toward the version in force, since agents take the maximum over shards, and a new shard starts at the highest file that it has. Only used shards count now.
- **The race costs budget.** A submission that meets the rule has already charged its contributors under the old ID, and with a budget of 3 the repeat could get 424. The old ID can never be admitted, so the
  ledger answers `Unused` without waiting for the deadline.
- **Totals.** Using the cached directory to decide which shards to sum would omit a job that a sibling agent has just put in the new shard. The rules are read linearizably, one more round trip for a page or a total.

## Cost on the main path

A cluster without added shards pays a scan of an empty list. A forwarded key costs each earlier shard on its path one request of 20 bytes and one index lookup: no inputs, log entry or quorum, since absence after the
rule is final. The path has ln(groups now / groups at first) hops on average if shards are added one by one. After retention has removed the jobs from before a rule, the hop costs one hash in the agent.
The lookup's rate limit was not measured. Any replica that has applied the rule could answer it, which is the next step if the leader becomes the bound.

## Measured

One machine, a development build with optimization, 10 banks with two agents each, checks of all banks with the default 3 s timeout at a fixed rate for 30 s, and no retry by the client. One shard of two groups
gains two more of two groups each; their 30 processes start at 9 s. Forwarding began 3 to 6 s later, and each shard then had about a third.

| Cores | Rate | Not succeeded, in each run | Slowest check | Median before; after |
|---|---|---|---|---|
| 2 for the old processes and the client, 2 for the new | 30/s | 0, 0, 0 of 900 | 1.7, 1.2, 0.7 s | 20 to 61; 22 to 32 ms |
| 4, shared | 50/s | 0, 2, 0 of 1,500 (429) | 1.4, 2.6, 2.4 s | 21 to 26; 21 to 29 ms |
| 4, shared | 80/s | 288 of 2,400, of which 42 expired | 3.0 s | 40 to 89; 250 ms |

On shared cores the latency rises when the new workers start to fill their pools, before any key is forwarded. These runs began to forward once *one* group of a shard had triples, although its part of the keys
counts all groups. With 20 groups that start at different times this would overload the first, so every group must now have triples.

The simulator passed 400 seeds of `--growth`. Its two planted bugs failed 3 and 4 of the first 4 seeds.
