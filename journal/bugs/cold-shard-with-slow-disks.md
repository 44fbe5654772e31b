# A cold shard with slow disks refused nearly every check (LOAD1, LOAD5)

**Found by** an independent model tester, and runs on separate machines.

**Symptom.** With an fsync of 300 ms at every replica, a cold shard admitted about one check a second for as long as that lasted. With two agents for each bank, half of the peak's checks of the first 8 s got 429.

**Cause.** The windows allowed for slow disks and banks only under a steady load, which a cold shard never reached. After the first refusal any long delay counted as a queue, so the window shrank in each round.

**Fix.** In [the new window](../admission-latency-and-queue.md), the disks and the slowest bank are measured where they occur, under every load.

**Test.** `cold_shard_with_slow_disks_admits_its_checks` (99.8% refused without the fix) and `cold_shard_refuses_nothing_at_the_peak_beside_a_slow_bank` (4 to 24%). On processes, all 1,500 checks of the last 15 s got their verdict. On separate machines, a cold start with two agents refused nothing.

**Cost.** At the peak's rate, the first seconds with such disks still lose checks.

**Open again.** Since the [baselines](higher-latency-collapses-window.md) were added, its script has refused over 90% in two of two runs. The commit before them passed twice.
The model shows two causes: the delay that shows a queue is now bounded like the target, which leaves it below a flight's time, and one slow commit counts as a shared queue, after which the latency falls to six round trips.
With the disks' time in those bounds the model passed on six seeds, and the script in two of four runs, so there is a further cause. That change was not kept.
A suspect is a row that has waited 200 ms: it needs 1.5 times the slowest flight, which is more than its timeout, and blocks its bank's queue until it is refused.

The code of the last attempt is the commit "Count slow disks in the bounds of the scheduler's target", which the next one removes.
