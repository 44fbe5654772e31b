# Lending through a shard's outage

## Problem

With one of two shards down, 38 to 53% of all checks failed after 3 s each. Every agent reported unready, so the recommended load balancer stopped the rest.

## Options

| Option | Judgement |
|---|---|
| Move the keys of a silent shard to another | Rejected on paper. The silent shard may have the key's job, so a retry would get a second one. |
| Let the client append a suffix to its key after a 503 | The same, and now the client's fault. |
| Choose the shard before the key exists | Chosen. Health selects among new random keys, and a key's route stays a function of the record. |

A key that the agent draws still needed the previous owners of its slot. In a cluster that has grown from one shard, that is shard 0 for every key. So the key carries a revision under the bank's MAC.

## What the first design got wrong

- **The revision is also a requirement.** A sibling with an older record would route the key to the previous owner, which the first agent has not asked. So an agent refuses a key whose record it lacks.
- **A number does not name a record.** After a fork, two records have it. The key has 8 bytes of the digest too.
- **The newest revision is the wrong one.** A listing finds an added shard because a previous owner has logged the move before the new one has a job. An issued key skips that owner.
  So it names the last move that every shard has logged, and a file keeps that across a restart. This also spares siblings a 503 after each unrelated revision.
- **A repeated header made another key.** `k, k` is first looked up as a whole, for 1ae7cd0's sake, and that lookup can go to the shard that is down. No release has seen an issued key, so it skips that.
- **A cursor had one XOR of all recovery IDs**, which a partial page can neither check nor produce. It now has one ID for each shard.
- **A restarted agent with a sibling stayed unready for 10 s**, since it waited to read its register in every shard. The process test found that. A shard that has failed no longer counts there.

## Two thresholds

| State | After | Effect | Cost of a wrong guess |
|---|---|---|---|
| Suspect | 500 ms without any answer, or a heartbeat that says that no group is available | New keys go elsewhere | None |
| Down | Two successive directory reads without an answer | 503 at once | A needless 503 |

Silence alone cannot mean down: an agent that was paused would refuse everything in its queue. One pause can also end one read with a timeout, but not two. The reads are the existing polls, so no timer was added, and the
submission's own silence timer is gone. A shard whose commits stall needs no rule: its groups' offers lapse.

## Measurements

At bf12318e, `bench --groups 4 --shards 2 --banks 6 --agents-per-bank 2 --consortium-wide --issued-keys`, with 10 ms of delay on every member, replica and agent, on four shared cores. Those carry about 130 checks/s. The fault
starts at 6 s and lasts to the end, at 18 s. Each cell is one run, and counts the checks on time among those offered from 2 s after the fault. No run had a violation.

| Fault of shard 1 | 65 checks/s | 130 checks/s |
|---|---|---|
| Five replicas are killed | 634 of 634 | 1,286 of 1,286 |
| Five are paused | 688 of 688 | 1,269 of 1,269 |
| Five are isolated | 669 of 669 | 1,160 of 1,328 |
| Three are killed | 638 of 638 | 856 of 1,299 |

The two misses are at the cores' limit, and both runs lost checks before the fault too. At 65 checks/s, 20 to 34 checks that were in flight or sent within 2 s were not on time.

## More shards and banks on one machine

With 8 banks, the agents together spend 21 CPU-ms a check on one shard at 6 checks/s, and 10 on ten shards at 6 each. Idle work dominates both. With the same ten groups and 60 checks/s in all, they spend 7.6 on one
shard and 10.1 on ten: each agent polls every shard, and a batch has the rows of one. The 50 replicas saturated the four cores, so only 85% of that run was on time, and it says nothing about full batches.

128 banks answered all 458 consortium-wide checks on time at 30 checks/s, with a p99 of 700 ms.
