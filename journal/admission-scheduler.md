# The leader's scheduler

**Problem.** With batches every check passes the leader before any bank is asked, so one queue there can replace the [credits](admission-one-window.md). It must refuse overload of any resource
early, and refuse nothing when a failover, a dead bank, a slow disk or a long round trip only delays checks. For the first second, the two look the same.

**Method.** `admission/tests/scheduler` runs the production scheduler in a queueing model with five bottlenecks. All figures are from that model, with one seed.
Each row below changed several things at once, so no single change's gain was measured.

| Version | Leader's link, 4 times 700/s for 30 s: goodput, late jobs | What else it showed |
|---|---|---|
| A window for each group and one for the collection; measured delays count as base delay | 0.54, 8,082 | A shared queue raised the base delay, and so the windows. Real processes on 5 Mbit/s links had 82 and 89% on time. |
| A round trip above 80 ms counts as a queue; the peak throughput predicts the drain | 0.83, 548 | The groups' peaks added up to about three times the throughput, since each finishes its batch at once |
| **One window for the shard** instead of the collection's | 0.89, 0 | It only doubles in each round, so a cold start at 95% of 3,000/s lost 942 to 3,290 checks |
| That window is 2.5 times larger while there is no queue | 0.86, 20 | Cold starts passed for four of five bottlenecks, but overload oscillated |
| Not while rows are refused; full batches under overload; a round trip that rises with the load is a queue | 0.895, 0 | Kept |

A group's reported production is only an upper bound, and its `max_lease_count` a constant, so neither limits it. Every replica measures the groups' rates, so a new leader starts warm.
An agent's frame costs about 500 us and a row 13 us, so under overload a batch waits until a group has room for 64 rows, or for three quarters of its window or stock.

The first model let evaluation alone bind, with free generation. Its groups idled between batches, for a goodput of 0.62 to 0.90. Real groups generate meanwhile, so the goodput tests
use a model that does. The tests of deadlines keep both.

## Not solved

`known_bugs.rs` has an expected failure for each kind, and the passing tests name what they leave out.

| Case | Size |
|---|---|
| The first seconds of an overload | Over 1% of the 429s of a 30 s run can come after about 2.2 s, since the drain rate starts too high |
| 429s in a lasting overload of the leader's link or of a slow shard | p99 of 310 to 790 ms, and 2.2 s in some runs |
| The leader's link at 233 to 700/s | Goodput of 0.86 to 0.90 |
| A shared bottleneck of 233/s at a 35 ms round trip | Up to 0.2% late |
| A burst on a loaded shared bottleneck | Up to 2% late. Other banks lost up to 0.1%, and 12% on the leader's link with 60 s timeouts. |
| A shared resource loses four fifths of its capacity | 4% late in 15 s |
| A shared bottleneck of 70/s, or a link of 4/s | 1.2% and 24% late |
| A stall of 1.3 s at 71% of the capacity | 138 to 830 of 7,563 refused. The credits' model refused none. At a sixth of the capacity and 20 ms, 107. |
| A dead bank at 75% of the workers' capacity, or at a 75 ms round trip | 2 to 3% of 15 s refused |
| A cold start at 1,500/s and 75 ms | 11% of 15 s refused |
| 100 jobs at once on two idle groups at 60 ms | Up to 14 refused |

The leader does not see a queue in a submitter's own agent, which the credits limited.
