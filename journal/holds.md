# Holds

**Problem.** Tried as a lender would, all 60 banks approved one borrower within 1.2 s, for $2.4 million on $6,000 a month. No book had any of those loans yet. The fix is an old one: each side writes
before it reads. The submitter adds its application to its own position before any bank is asked, so the later of two racing checks sees the earlier. The difficulty is that "its own position"
is served by any of up to eight agents, to any shard, while agents crash, pause and lose disks, and that a verdict is secret from the ledger.

## The first design, on paper

It put holds into the agent's journal and its exchange between siblings, stored them in a shard only while the bank had no second disk, and extended the budget's compare-and-swap register with one epoch and a mask.
It needed a second version of six stored types. It had one known gap: a sole agent that restarts had to read every shard, so a shard's outage took that bank out of every check. Working it through showed more:

| Part | Problem |
|---|---|
| Holds in the journal's index on disk | A lookup that hits is slower than one that misses, so a vote's delay would show who has a hold. |
| A shard write for each change of state | A release right after a job's result tells the replicas its verdict. |
| Shard copies only without a sibling | Two kinds of catch-up, with cursors for both, and a bank that goes from one to the other |
| One epoch for the bank | Each fence would refuse every agent's claims and votes in flight. |
| Shards that are added or recovered | They start without the fence, so a fenced agent could vote there. |

## What is built

[The order of a hold's changes](hold-changes.md) has what was added after the first release.

**The shards always have every admitted claim, and an agent's file is a cache.** That removes the exchange of logs between siblings: a sibling gets a plain "store this" call, and
whatever it misses, it reads from the shards when it joins. The journal is untouched. The argument is at the top of `crates/holds/src/membership.rs`.

| Decision | Why |
|---|---|
| Two numbers for each agent, `epoch` and `min_epoch`, which only grow | Writes commute, so there is no compare-and-swap and no retry, and any agent can carry a register to a shard that missed a write. A fence refuses no claim in flight. |
| The claim travels in the submission, and commits with the admission | No round trip. The table is then also the proof that a submission was never admitted, whatever the retention of jobs. |
| The log checks each vote's epoch | The leader's view can be 20 ms old. It checks too, so that it asks a sibling at once. |
| A restart during an outage reads all shards but one | That closes the gap, since each claim is in two. The file was trusted at first, which [missed holds](bugs/single-copy-misses-hold.md). |
| A decline is never written to a shard | An agent that lacks it reads the job. It does so before its first vote, or a lone retry could be declined for a rival's declined claim. |
| A sibling that misses an outcome is fenced, for either verdict | A fence for declines alone would tell the replicas the verdict. See `bugs/hold-outlasts-its-end.md`. |
| A change is a self-contained entry under another key, in every shard, and expires at midnight | Only approved claims are funded, so a link to the claim would reveal a verdict. Two shards suffice for the answer, or one of two, so an outage stops no funding. |
| A claim has a random ID beside its job's | Two agents can derive one job ID in the same millisecond. A refusal of one must not release the other's claim. |
| A fence starts with a read of all shards | A fence in only some shards stops the sibling until the last shard returns, and gains nothing. |
| A fenced agent joins only if it reaches each sibling that runs | Otherwise two partitioned agents fence each other for every hold. |
| The register lists the shards | A fence and the first use of an added shard then meet in one shard's log. |

## Options rejected

| Option | Why |
|---|---|
| A Bloom filter of held borrowers, as the budget's fence has | The refusal would reveal the hold |
| The budget's fence | It lets a detached agent go on within its share, and a hold cannot be divided |
| Reading the shards for each vote | Every shard in every check, and no vote during any outage |
| Committing the claim before the collection | Two more round trips for each check with a hold |
| Leases for agents | A pause or a clock step would give a wrong answer |
| A mark "this bank has holds", so that other banks need no join | It must be in every shard first, so a bank's first hold would fail during a shard's outage. The price is that an agent with an empty disk waits for every shard. |
| Tables on the replicas' disks, like terminal jobs | A second store with its own transfer, repair and backup. Memory bounds a shard to about 900,000 entries. |
| Last writer wins | A late deletion would erase a funding. States are ordered instead, and a funding is above a deletion. |

## Wrong guesses

- One number for each agent, odd while fenced, and "a shard that has fenced an agent need not check that a claim covers it". A fence in only that shard would let the agent vote elsewhere without the claim.
- A counter of the file's writes as its sequence number. An older copy that stores a few claims before any shard answers, and restarts, would pass. Any sequence number that is published after the claim fails in the end, and it is gone.
- Checking the epoch in the request instead of the vote. That is sound for races, but only if the leader's view is current.
- Sharing each table with a snapshot, and copying it at its next change. Copying three B-trees of 900,000 entries took 325 ms on a busy host, and the election timeout is 250 ms. They are persistent trees now.

## Cost

On an idle 32-core host, with 16 groups and all 60 banks, a hold on every check lowered the capacity from 1,533 to 1,426 checks/s, or 7%, in one run of a2239db9. The agents took 5.0 CPU-ms instead of 3.8.
That is one sync of the file and one read of the job's outcome for each hold. In three pairs of clusters that ran at once on a busy host (10 banks, 100 checks/s), a hold added 0.95 to 1.3 CPU-ms at the agents and 0.5 to 1.3 at the ledger.

The targets are 15% of the capacity, and one round trip at p99. `benchmarks/holds_and_reviews.py holds review --agents-per-bank 2 --shards 2` measured them on an idle 32-core AMD EPYC VM, with the profile `simulation`, 16 groups,
60 banks and a 20 ms round trip between any two processes, siblings included. Each figure is one of three runs of 10 s, after 5 s of warm-up. The code was that of 0fd7dd99 for the first row, and of 955bc3cf for the others.

| Cluster and load | Without holds | A hold on every check | Change |
|---|---|---|---|
| Two agents, two shards, 2,200/s offered: checks/s | 1,041, 1,087, 1,095 | 884, 870, 938 | -15, -20, -14% |
| 1,400/s offered | 902, 1,055, 1,057 | 928, 893, 970 | +3, -15, -8% |
| 300/s: p99 in ms | 315, 325, 323 | 385, 400, 383 | +70, +75, +60 |
| One agent, one shard, 300/s for 7 s: p99 | 245, 260, 254 | 245, 255, 255 | 0, -5, +1 |

The first run without holds at 1,400/s had a busy host. A refused check also places and withdraws its claim, so the loss grows with the overload. **The capacity is at its target near saturation, and misses it under twice the load.**

**With two shards and siblings 20 ms apart, p99 rises by three to four round trips.** By construction, the copy in a second shard takes two before the submission, one to its leader and one for the commit. The sibling's copy runs beside it.
A third precedes the result, until the sibling has it. Each prevents a wrong answer: see `bugs/single-copy-misses-hold.md` and `bugs/hold-outlasts-its-end.md`. Untried: send the submission at once, and let the leader ask no bank
until the agent reports both copies. That hides the way to the leader and the wait for a batch, about one round trip, for one more message.

## Tests

`crates/holds/tests/holds/model.rs` runs the production agents and tables in virtual time: one to three agents, shards that are added and retired, crashes during writes, lost and full disks, partitions and delayed messages.
It checks every admitted vote against every claim, and catches four of the five planted bugs in `tests/mutations/hold-*.patch` within 42 seeds. It misses the use of an added shard
without a witness, which needs two cut links at once and has its own test. 10,200 further seeds pass. `crates/bulwark/tests/cluster/holds.rs` has the life cycle, races and outages on real processes.

## Races on real processes

`bulwark bench --race-rate` ran for 365 s at a time on 4 shared cores, with two shards, a policy of one scenario, and 58 to 76 faults of agents, leaders, majorities of a shard and workers. No run had a violation.
With `tests/mutations/hold-counts-only-after-admission.patch`, the same checker reported 47. A race counts here if checks of two banks were admitted, one of which may be the lone retry.

| Banks | Agents of each | Races offered | Races counted | Largest | Checks admitted |
|---|---|---|---|---|---|
| 60 | 1 | 2,550 | 2,491 | 60 | 90% |
| 60 | 1 | 2,550 | 1,311 | 60 | 44% |
| 60 | 2 | 2,597 | 508 | 39 | 7% |
| 10 | 2 | 5,149 | 5,136 | 10 | 99% |
| 10 | 2 | 5,124 | 5,116 | 10 | 99.7% |

The second and third runs overlapped a run of CI. 120 agents overload those cores, and a further such run was stopped for that reason, without its check.

After the fixes of both files in `bugs/` above, `benchmarks/races.py` ran three times on 955bc3cf, in the dev profile on 4 cores of a busy host. It also erases and stalls agents' disks. None of the 11,981 races had a violation.

| Options | Faults | Races offered | Races counted | Largest | Checks admitted |
|---|---|---|---|---|---|
| `--banks 10 --race-rate 14 --seed 1` | 105 | 5,211 | 5,070 | 10 | 96% |
| `--banks 60 --agents-per-bank 1 --race-rate 5 --seed 2` | 98 | 1,873 | 1,848 | 60 | 93% |
| `--banks 10 --race-rate 14 --seed 3` | 97 | 5,105 | 5,063 | 10 | 98% |

A build with d9551374 ran `--banks 10 --race-rate 14 --seconds 200 --seed 4`: 2,860 further races and 68 faults, without a violation.
