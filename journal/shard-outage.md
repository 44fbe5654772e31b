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
