# Portfolio reviews

## Keys are derived, not stored

| Option | Syncs | After an edit of the file | A shard is down |
|---|---|---|---|
| An issued key for each row, logged before it is sent | One for each group of rows | Needs an identity for rows anyway | New rows avoid it |
| A run ID and the line number | One | Wrong results, or a refusal to resume | Its rows wait |
| **A run ID and the request** | One | Only changed rows are new | Its rows wait, and soon fill the concurrency |

A review can wait, so the last column matters least. The keyed hash also gives the random order, and finds repeated rows. An expired job's successor has the next suffix, so a resumed run finds it without any state.
The run ID is in the directory of the results: with a state file beside them, deleting last month's results would return last month's verdicts.

## The gate is in front of the queue

A background row in the fair queue would count as demand and as backlog, and its refusal would put the shard in the overloaded state. So it waits in `BackgroundQueue`, and enters as an ordinary row when the whole shard, live rows included,
has less in flight than its throughput times a target delay. Nothing after the gate knows the priority.

Three versions failed in the queueing model. The window's own throughput is sampled over one round, and its peaks released bursts (live p99 41 to 278 ms), so the gate uses the 500 ms mean. A whole window in one batch went to one group,
ended at once and repeated, which gave 16% of the spare capacity, so a release is one group's share. Suspended rows hold no capacity, so a dead bank let the review promise away the stock (2.1% of live checks refused), and they now count against it.

## The target is missed where a shared resource is the limit

The target was 80% of the spare capacity at 1.5 times the live p99. In the model, with a capacity of 700/s and live loads of 70 and 350/s, no live check is refused or late:

| Bottleneck | Spare capacity used, 20 ms round trip | Live p99 | Used, 1 ms | Live p99 |
|---|---|---|---|---|
| Triples | 95, 99% | 1.10, 1.09 times | 52, 71% | +7, +4 ms |
| Workers | 87, 100% | 1.39, 1.27 | 52, 53% | +28, +20 ms |
| An agent's CPU | 71, 69% | 1.35, 1.36 | 50, 36% | +39, +37 ms |
| The leader's link | 68, 54% | 1.48, 1.47 | 47, 8% | +62, +56 ms |
| A shared host | 68, 54% | 1.38, 1.36 | 47, 11% | +49, +41 ms |

The model's capacity is that with a batch every 100 ms, and batches every 8 ms cost half of it. No tested target delay met both conditions there, so the live checks won. Meeting both would need priorities inside agents and workers.

On real processes (10 banks, 2 groups, loopback, dev profile, 4 cores of a machine at a load of 75 to 120), beside 40 live checks/s, in two runs of 14 to 20 s each:

| The file's priority | Its checks/s | Live p50 | Live p99 |
|---|---|---|---|
| No file | | 30, 74 ms | 79, 359 ms |
| `background` | 219, 124 | 80, 91 ms | 135, 207 ms |
| `live`, 256 in flight | 261, 241 | 145, 148 ms | 323, 279 ms |

All 4,104 live checks were on time. The noise is too large for a ratio. A million borrowers have not been run.

A group's full stock is the largest that it has ever offered. If every group's pool shrinks by over a quarter for good, background checks get only 429.
