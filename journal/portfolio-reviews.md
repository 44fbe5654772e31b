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

All 4,104 live checks were on time. The noise is too large for a ratio.

## Two references that never followed a change

**The delay.** The gate took the scheduler's base delay, which is the shortest delay ever seen until delays exceed twice that plus 350 ms. The first run on an idle host gave a review 48%, 25% and 16% of the spare capacity.
The first guess was the reserve of triples. But the benchmark's network delay starts a few milliseconds after its first checks, so the base delay was a random one between loopback's and the real one. With the delay starting after 2 s,
a small cluster's review got 3 checks/s instead of 156. Any real network that becomes slower would do the same, for good.

The gate now also uses the shortest delay of the last 3 to 6 s (`ForegroundDelay`). That value may rise only after background rows have paused, or it would follow their own queue, by 1.4 times in each period. They pause once a minute for two
delays and 300 ms, which costs 0 to 2% of their rate in the model. The new value includes the queue of a heavy live load, and 50 ms on top of it raised the model's live p99 by up to 90 ms at a 1 ms round trip. So it allows at most 1.6 times itself.

**The stock.** A group's full stock was the largest that it had ever offered. After every pool had shrunk by a quarter, background checks got only 429, and live batches waited as if triples were scarce. An offer now has the pool's size, which caps that value.
A decaying maximum would follow a review's own use down to nothing. The cap includes the one batch by which a pool overshoots: without that it changed every shard's estimates, and one of six seeds of a cold start at a 70 ms round trip refused checks.

## On an idle host

`benchmarks/holds_and_reviews.py review --agents-per-bank 2 --shards 2` ran every process on one idle 32-core AMD EPYC VM, with the profile `simulation`, 16 groups, 60 banks, a 20 ms round trip and 300 live checks/s.
The file has a million borrowers, and each run stops after 2,851 to 6,527 of them, or about 17 s. The first row takes the capacity of each run, and the others 1,055 checks/s. All 44,889 live checks beside a review were on time.

| Version | The review's checks/s | Of the spare capacity | Live p99, times that without it |
|---|---|---|---|
| 0fd7dd99, with the outdated base delay | 354, 194, 129 | 48, 25, 16% | 1.29, 1.13, 1.10 |
| **955bc3cf** | 402, 353, 376 | 53, 47, 50% | 1.28, 1.34, 1.26 |
| With longer intervals between batches | 409, 298, 200 | 54, 39, 26% | 1.26, 1.25, 1.16 |

**The live checks meet their targets, and the review misses its 80%.** A million borrowers would take 41 to 47 minutes. One host is the model's shared resource, for which it predicts 54% at 1.36 times. Where triples limit the capacity,
as on separate machines, it predicts 95 to 99%, which no run has tested. The reserve of a pool that loopback cuts to a third may also have limited them. Those runs did not record the stock,
but in one run of four groups on four cores of a busy host it stayed at 74 to 81% of the full stock, where the gate closes at 75%. That run had 49% of the spare capacity, and 2.08 times the live p99.

The model loses that capacity to the cost of each batch, so these intervals were tried while background rows wait. Each cell has the share and the p99 ratio, at 20 ms with 70 and 350 live checks/s.

| Interval | Workers | An agent's CPU | The leader's link | A shared host |
|---|---|---|---|---|
| Unchanged | 87%, 1.39; 100%, 1.27 | 71%, 1.35; 69%, 1.36 | 68%, 1.48; 54%, 1.47 | 68%, 1.38; 54%, 1.36 |
| 15% of the base delay | 29%, 1.53; 34%, 1.68 | 83%, 1.46; 75%, 1.49 | 81%, 1.54; 70%, 1.58 | 82%, 1.45; 72%, 1.44 |
| Twice the collections' queue, up to that | 87%, 1.38; 100%, 1.27 | 82%, 1.46; 77%, 1.53 | 74%, 1.57; 64%, 1.66 | 74%, 1.48; 64%, 1.44 |

A batch goes to one group, so larger ones wait longer where the workers are the limit. None of 21 other settings met both targets everywhere. The last row is the one that ran on processes, where it lost; commit 9b5e8303 has it.
