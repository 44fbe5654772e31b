# Recovery of the windows after a stall or beside a slow bank

This extends [the leader's scheduler](admission-scheduler.md).

## Problem

Three runs on [the slice](slice-runs.md) lost most of their goodput with a full stock and idle hosts:

| Run | Checks on time in each second |
|---|---|
| A cold shard gets 4,000/s at 20 ms, and can finish 1,600/s | 756, 13, 307, 207, 265, 332, and 1,600 only after 17 s |
| All connections drop at 850/s | 20, 26, 35, 101, 143, 174, 248, and refusals for 19 s |
| One agent's host slows down at 1,100/s, so collections take 400 to 600 ms | 30 to 55% refused, for minutes |

The queueing model had passed, since its delays varied by 30% of a round trip at most, and no overload met a stall. With an exponential delay of 60 ms in each collection and evaluation,
it shows all three (`scheduler/recovery.rs`).

## Causes

The guess was that the windows shrink and regrow slowly. Traces of the model gave five causes:

1. A stall's commit of 800 ms stayed the latest sample, so every collected row seemed to lack time and was discarded. No commit replaced the sample, discarded rows proved no throughput, and the window fell to one row.
2. Nothing remembered the capacity. The window was the last flight's throughput times the target.
3. Pacing at 1.5 times that throughput, and each group's own rate, limited the growth to about 1.5 times a second.
4. One slow commit on a busy host counted as a queue on the leader's link, which capped batches and the target.
5. A slow bank counted as a queue of collections, so the target was the base delay plus 400 ms: below the delay. The base delay never rose, since it compared the delay with the uncapped target. The window shrank in every round, and its refusals kept the shard overloaded.

## Options

**Change the estimators everywhere.** The throughput had a remembered floor, stale delays were bounded by Little's law, the target included the collections' jitter, and the base delay rose after four slow rounds.
The former scheduler missed 27 requirements in the first 30 new runs:

| Change, by itself | New requirements missed | Elsewhere |
|---|---|---|
| Stale delays are bounded | 25 | |
| Pacing follows the target over the delay | 23 | Two bursts got unequal rates |
| Twice the throughput, up to the proven one, while there is no queue | 21 | Five more runs with late jobs |
| The target includes the jitter | 24 | Three more. A queue that oscillates looks like jitter, which raised the target, and so the oscillation. |
| Only the shortest commits show a queue; groups get a share of the shard's rate; the forecast follows the window | 26 to 28 each | |
| All, with a remembered capacity | 0 to 5 | About as many misses as before, but 14 to 21 of them new or larger |

No change helps alone, since the slowest limit sets the growth. Together they moved every overloaded run, and the marginal requirements fell differently with each constant. One variant had 13% late jobs
at 1.4 times the capacity of the leader's link: the shard counted as steady, where the target grows with the commits' delay. That hazard is older, and only the 1.7 s limit bounds it. Some 25 steps of a search over 42 constants did not get below 14 new misses.

**Change them only on evidence that no resource is saturated.** Chosen. A saturated shard behaves as before.

| Change | Evidence | Without it |
|---|---|---|
| Return to the proven throughput, bound stale delays, pace by the window, and give groups a share | Refusals, ample stock, and no slow result for a second | Causes 1 to 3 |
| Rows in flight during a stall are no sample | 650 ms without a collection, a commit or a result | Eight runs missed, with up to 56% unused. Silence of results alone also matched a full link, with 12% late. |
| Allow for a slow bank | The throughput is below 60% of its peak | Ten runs had 90 to 98% unused. At 75%, a fivefold slowdown had 16% late. |
| Withdraw that allowance | Collections take 750 ms more, at half of the peak | That slowdown had 7.5% late |
| None of this below 35 or 100 rows/s | | A shard of 4 jobs/s had 33% late |
| Bound stale delays for 3 s after any stall | A commit of over 1.7 s | At 20/s, refusals for 2.8 s after the stall |
| A new leader's groups keep their lasting rates | It has no base delay yet | A failover of 1.3 s at 75 ms lost 2.2% |

## Result

The model, on a shared host with a capacity of 1,800/s at 20 ms. Checks on time by their second of arrival:

| Run | Before | After |
|---|---|---|
| Cold, 3,960/s, and a stall in the first second | 60, 66, 9, 24, 83, 94, 212, 375, 677, 750 | 310, 298, 2,209, 1,515, 1,806 |
| 900/s, from the end of a stall of 3 s | 126, 97, 167, 522, 541, 709, 818 | 691, 902, 898 |
| 3,600/s, from when a bank takes 400 to 600 ms | 1,334, 977, 556, 156, 203, 127 | 1,494, 1,056, 1,864, 2,027 |
| 1,260/s beside such a bank, after a burst | 479, 469, 255, 208, 115, 84 | 507, 1,143, 1,252, 1,260 |

Seven of the 32 entries of `known_misses.rs` are gone, and none is wider. The thresholds were chosen on seed 1. Seeds 2 and 3 miss 1 and 3 requirements of the new runs, by at most 3.5 points, where the former scheduler misses 35.
Of the older requirements they miss 29 and 27, against 30 and 25, so those have gained no margin.

## On processes

`taskset -c 6-9 benchmarks/overload.py ledger_links faults cold_bursts`, once, with a debug build of this change, on four cores of a busy host. The other resources and the warm bursts have not been run.

| Run | Admitted checks on time (target 99.9%) | Loss of light banks (under 1%) | Goodput (90%) |
|---|---|---|---|
| Ledger links, 2 and 4 times 71/s | 100% and **99.82%** | 0 | 124 and 119%, so the capacity run measured too little |
| A dead bank at 190/s | 100% | **1.9%** | 98% |
| An agent that runs for 20 of each 200 ms | 100% | 0 | 101% |
| An agent that is 450 ms late | 100% | 0 | 101% |
| From 2 s after all replicas paused for 3 s | | | **88%** |
| A burst on an idle cluster, bursting banks: 1 | 100.00% | | |
| A burst on an idle cluster, bursting banks: 20 | 100.00% | | |
| A burst on an idle cluster, bursting banks: 60 | 100.00% | | |

## Not solved

- A [cold shard with slow disks](full-shard.md#open-a-cold-shard-with-slow-disks) still admits about one check a second.
- A slow bank that costs an overloaded shard under 40% of its peak is not noticed. Nor is one whose votes take over 750 ms more, unless it is silent or the base delay follows.
- A submitter's own full link. Its queue is first in, first out, so each row arrives too late: 13 to 20% of the link's capacity is on time. The agent would need a window of its own, as the [credits](admission-one-window.md) gave it.
- The model's clock starts at 0, which a cold scheduler takes for the time of a takeover. So its first second allows more than a real one does.
