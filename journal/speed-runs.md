# Runs on separate machines after 28eb9ef9

Each series names the question that one 32-core machine could not answer, written before its machines were started.

## First series: one shard

**Question.** What bounds one shard on separate machines: at the peak with a 20 ms round trip, under overload, with one agent machine held to a third of its CPU time, and with two agents for each bank?
On one machine all roles share the same cores, so a starved agent cannot be told from a starved worker, and there is no tunnel.

100 one-core workers, five four-core replicas and six four-core agent machines, AMD EPYC without AVX-512. One run each. "Before" is d3378ab4, which has the bug fixes since 28eb9ef9 and no speed work, without link-time optimization.

| Load | 28eb9ef9 | Before |
|---|---|---|
| 3,500/s offered for 20 s at 2 ms: goodput, and that from second 7 on | 1,679 and 1,825/s | 1,567 and 1,787/s |
| The same, with one agent machine held to a third | 1,259 and 1,619/s | 704 and 952/s, with the `timeline` log |
| 500/s at 20 ms: on time, p50 / p99 | 95.5%, 265 / 1,095 ms | All, 248 / 698 ms |
| CPU-ms for a check in the agents at 500/s | 10.7 | 14.4 |
| The same load with two agents for each bank | | 90.6%, 335 / 1,501 ms |
| 1,000/s at 20 ms with the shipped query budget | | 88.5%: 5.1% had spent their budget, and 6.4% got 429 in the first 4 s |

- **Triple generation bounded the capacity**, and the stock fell to 20% in 7 s. A worker's core computed for 15% of the time, and spent 5% in the kernel and 42% in the tunnel.
  The other 30 to 45% were idle or withheld at every member of every group, so the generation's pipeline was not full.
- **A cold shard took 5 s to reach that capacity**, and 12 s beside the throttled machine, with the workers 59% idle.
- **At 500/s, 125 batches of four rows a second kept the agent machines 80% busy.** The bug fixes had added a third to an agent's cost.
- The 248 ms were 26 to and from the leader, 5 in its queue, 45 of collection, 113 from lease to signature and 51 for the result's two commits.

The series took 24 core-hours.

## Second series: one shard

**Question.** Do the first changes (deferred generation, a full pipeline, one sync before a vote, the contribution's thread, the rule for a slow bank) gain on separate machines what they gained on one, and what bounds the shard next?

The same layout, with AVX-512. One run each of 4f29ca77, without link-time optimization, and still with the former scheduler.

| Load | 28eb9ef9 | 4f29ca77 |
|---|---|---|
| 4,000/s offered at 2 ms: goodput, and that from second 7 on | 1,456 and 1,811/s, with 47% of the leader's time withheld | 2,613 and 2,648/s |
| Repeated plans in 15 s | 230 | 9 |
| The same with one agent machine held to a third, twice | | 1,324 and 1,238/s, **with 382 and 3,617 incomplete verdicts**, and 127 and 854 expiries |
| 500/s at 20 ms: p50 / p99 from second 5 on | 359 / 1,033 ms | 232 / 341 ms |
| The same with two agents for each bank | | 309 / 442 ms, on saturated agent machines |
| 1,000/s at 20 ms, and all connections dropped | | 2% missed, and no refusal after 2 s |

**The incomplete verdicts were a regression that no run on one machine had shown.** The throttled machine had 28 runnable threads, but no single agent looked busy. So the new rule took its queue for latency, and the window let it grow to 2 s.
The series took 24 core-hours.

## Third series: one shard

**Question.** Does the scheduler without load states start, recover and bound its queue on separate machines, as it does in its model? Three earlier ones did not. And does a throttled machine still cause incomplete verdicts?

The same layout, with AVX-512, and with much time withheld from single machines. One run each. The candidate merged all work in progress, with the first version of the new scheduler.

| Load | 28eb9ef9 | Candidate |
|---|---|---|
| 4,000/s offered, one agent machine held to a third | 1,148/s; none late, expired or incomplete | 1,084/s; 70 late or expired, 5 incomplete |
| 5,000/s offered, with 64% of one agent machine's time withheld by its hypervisor | | 1,331/s; 583 late or expired, 170 incomplete |
| 500/s at 20 ms, with one and two agents for each bank | | All on time from a cold start; p50 327 and 369 ms, on a starved leader |
| 500/s with two agents and a throttled machine, and all connections dropped | | **Nothing admitted in the remaining 13 s** |

- **The candidate was worse than the release beside a starved machine.** Its window jumped to 4,500 to 6,700 rows at 1,300 checks/s, and the last vote's p90 was 1.8 s.
- **The dropped connections started a storm of handshakes.** Each machine with 20 agents counted over 2,000 that failed.

The series took 19 core-hours.

## Fourth series: one shard

**Question.** Which scheduler goes into the product: the former one with its repairs, or the new one after its correction? And does pacing the handshakes end their storm?

The same layout, with AVX-512, and with up to 54% of two further agent machines' time withheld. One run each of 4,000/s offered, with one agent machine held to a third.

| Build | Goodput | Late or expired | Incomplete | The last vote, p50 / p90 |
|---|---|---|---|---|
| 28eb9ef9 | 1,195/s | 134 | 167 | |
| c3a16e62: the former scheduler, and the corrected rule for a slow bank | 1,489/s | 0 | 0 | 379 / 874 ms |
| The new scheduler, corrected | 1,319/s | 3 | 0 | 883 / 1,445 ms |

Both kept the promise. The new one allows a deeper queue at a saturated bank, which buys nothing.
With a first-in, first-out limit on handshakes, the shard with two agents for each bank admitted nothing for 9 s after its connections were dropped, and had recovered after 14 s. The series took 17 core-hours.

## Fifth series: 400 workers

**Question.** How do the final build and 28eb9ef9 compare at full size, in capacity and at the peak, in three alternating runs each? The separate shard answers the same for a throttled machine and for two agents.

5030923f ran first in each pair. [Where the time goes](where-the-time-goes.md) has the phases.

| Pair | 12,000/s offered: goodput, and in the last 10 s | 2,000/s at 20 ms: p50 / p99, and p99 from second 5 on |
|---|---|---|
| 1, 5030923f | 6,883 and 7,150/s; 112 expired in the first 2 s | 343 / 742, 538 ms |
| 1, 28eb9ef9 | 3,697 and 4,525/s | 405 / 1,185, 680 ms |
| 2, 5030923f | 7,724 and 7,776/s | 314 / 545, 482 ms |
| 2, 28eb9ef9 | 6,721 and 7,494/s | 408 / 1,151, 729 ms |
| 3, 5030923f | 8,337 and 8,070/s | 349 / 677, 605 ms |
| 3, 28eb9ef9 | 2,588 and 3,430/s | 374 / 1,544, 713 ms |

Under overload, repeated plans fell from 722 to 865 in 15 s to 73 to 100. With the stock spent, 82 to 93% of the leases still start late.

**The twelve runs of single shards gave no result.** They were to share these machines under other host names, and their replicas never reached each other. So the throttled machine and two agents for each bank have only the single runs above,
and the final limit on handshakes has none. Holds, an MTU of 1,500, and four times the capacity were not run either. The series took 225 core-hours.

## Sixth series: one shard

**Question.** With two agents for each bank and one starved agent machine, what breaks at a cold start, after dropped connections, after a stall, and at two and four times the capacity?
Does reopening the links between banks gradually end the storm of handshakes? And do holds work on separate machines? One machine cannot starve the agents alone, and its shared cores hid the storm.

The seventh series has the results beside its own. Reopening eight links a second [gained nothing](bugs/handshake-storm-sustains-itself.md). The load generator refused both runs with holds. The series took 23 core-hours.

## Seventh series: one shard

**Question.** In three alternating runs of each build: what is the capacity beside a starved agent machine, and the latency with two agents for each bank?
And do the scheduler's repairs and one key confirmation a second change the sixth series' misses?

The build is 2cc4919d, without link-time optimization. The layout is the same, with AVX-512.

| Three alternating runs | 28eb9ef9 | 2cc4919d |
|---|---|---|
| Goodput of 4,000/s offered for 20 s at 2 ms, with one agent machine held to a third | 1,802, 1,543 and 1,395/s | 1,434, 2,249 and 1,653/s |
| In those runs: late, expired, incomplete | 164, 320, 267 | 374, 0, 0 |
| The further time that the hypervisor withheld from that machine | 2, 7 and 14% | 12, 3 and 9% |
| p50 at 500/s and 20 ms, with one agent for each bank | 221, 219 and 209 ms | 224, 223 and 228 ms |
| The same with two agents | 451, 263 and 356 ms | 234, 251 and 229 ms |
| Two agents against one | 2.04, 1.20 and 1.70 times | 1.04, 1.12 and 1.00 times |

- **The target for two agents, 1.3 times, is met in each run.**
- **The target for a starved machine, 1.5 times, is missed:** the medians give 1.07. That machine is 3% idle, and casts every last vote, so its CPU time for each row is the limit. The goodput follows the withheld time more than the build.
- **On these quiet machines, one agent for each bank is no faster than in 28eb9ef9.** The gain on 400 workers came from contention, which this shard did not have.

With two agents for each bank and the starved machine, one run each:

| Case | Target | 35abc596, in the sixth series | 2cc4919d |
|---|---|---|---|
| Refused in the first 10 s of a cold start at 500/s | Under 1% | 16% and 0% | 9% and 0% |
| Last second with a refusal, after all replicas stood still for 3 s | The third | The second | The second |
| The same after dropped connections | The third | None was without, in 15 s | The tenth, and the fourth without a starved machine |
| Goodput of 2,400 and 4,800/s offered | 95% of the capacity, which was not measured alone | 576 and 599/s | 694 and 815/s |
| On time of the admitted checks in those runs | 99.9% | 91.0 and 90.0% | 94.9 and 93.9% |

None of the overloaded runs' checks expired: they were decided in time, and reached the desk late. The starved machine also runs a sixth of the desks, which probably explains that; the reports do not split it by bank.
The others miss because that machine is saturated at the peak itself, so no [further work](bugs/handshake-storm-sustains-itself.md) fits.

**Holds** ran with all agents on one machine, since their checker needs all banks in one load process. At 150 checks/s with a hold each, and two replicas killed, all 3,067 were on time and right.
The run's 627 racing checks got 422, since their IDs do not fit the format of `several_machines.py`. So races have still not run on separate machines. The series took 62 core-hours.

## Eighth series: one shard

**Question.** The scheduler now takes the round trip and the fsync time from the replicas' probes. On separate machines, does it keep the goodput and the share on time of cbfbf599 under overload, and does it change the cold start beside a starved machine?
Earlier controllers passed the model and failed only there. And do racing holds stay right on separate machines?

One run each, with 21fdfdde first. The hypervisor withheld up to 61% of single agent machines' time, unevenly, so only large differences mean anything.

| Load | cbfbf599 | 21fdfdde |
|---|---|---|
| 7,000/s offered at 2 ms: goodput, and late checks | 1,983/s, 0 | 2,106/s, 0 |
| 4,000/s, with one agent machine held to a third | 1,204/s, 233 | 1,810/s, 0 |
| 2,400/s at 20 ms, with that machine and two agents for each bank | 515/s, 5.7% | 341/s, 17.6% |
| A cold start at 500/s in that layout | 48% refused in the first 10 s | No result: a load process missed the start time |

No run had a violation or an incomplete verdict. **The third row misses the target of 99.9% on time, and is worse than before.** It was not repeated.
The run with racing holds gave no result: its load process lost a request for an account on the one machine that had all 120 agents. The series took 30 core-hours.
