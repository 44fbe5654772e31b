# The leader's scheduler

**Problem.** With batches every check passes the leader before any bank is asked, so one queue there replaces the [credits](admission-one-window.md). It must refuse overload of any resource
early, and refuse nothing when a failover, a dead bank, a slow disk or a long round trip only delays checks. For the first second, the two look the same.

**Method.** `admission/tests/scheduler` runs the production scheduler in a queueing model with five bottlenecks, in 315 runs. Figures are from that model with seed 1 unless they name the simulator.
The constants were tuned on that seed. Seeds 2 and 3 miss 14 and 18 requirements, partly others: 10% late after a loss of capacity, one late batch in a burst, and up to 38 of 100 jobs of a burst at 60 ms refused.

## The first design

| Version | Leader's link, 4 times 700/s for 30 s: goodput, late jobs | What else it showed |
|---|---|---|
| A window for each group and one for the collection; measured delays count as base delay | 0.54, 8,082 | A shared queue raised the base delay, and so the windows. Real processes on 5 Mbit/s links had 82 and 89% on time. |
| A round trip above 80 ms counts as a queue; the peak throughput predicts the drain | 0.83, 548 | The groups' peaks added up to about three times the throughput, since each finishes its batch at once |
| One window for the shard instead of the collection's | 0.89, 0 | It only doubles in each round, so a cold start at 95% of 3,000/s lost 942 to 3,290 checks |
| That window is 2.5 times larger while there is no queue | 0.86, 20 | Cold starts passed for four of five bottlenecks, but overload oscillated |
| Not while rows are refused; full batches under overload; a round trip that rises with the load is a queue | 0.895, 0 | Commit b6fb3971 |

Its tests had been narrowed to what passed: the first 5 s of an overload did not count for the 429s, and some bottlenecks, faults and requirements were skipped. At their full strength,
it missed about 85 requirements. In the simulator it left stock unused (55 of 61 jobs/s), and a failover's median was 522 to 605 ms against a limit of 520.

## The present design

`known_misses.rs` bounds each requirement that it misses. Most steps changed several things, so the table names what each change fixed in the runs that showed it.

| Change | Why | Effect |
|---|---|---|
| The throughput is what finished during one row's flight | An exponential average overestimates a cohort that finishes at once, and needs a growth factor for a cold start | Replaces the growth factor and the split of the delay into round trips and fsyncs. A cold start at 1,500/s and 75 ms loses nothing, from 11%. |
| Steady, rising and overloaded, by arrivals against the proven throughput | Delay alone cannot tell a stall from an overload. One refusal used to make every estimate pessimistic. | A stall of 1.3 s at 71% of the capacity costs nothing, from up to 830 of 7,563 |
| A row stays if either the fair order or the order of deadlines serves it | In the fair order the largest bank absorbs a stall's whole backlog | With the next row: the first 10 s of twice the capacity have a 429's p99 below 300 ms, from 2.2 s |
| Overdue rows go first | Rows that were accepted before the capacity was known timed out at their bank's share | |
| Small banks go before overdue rows | Otherwise they lost up to 3% at the onset | None lost |
| The first base delay is at most eight times the first collection | The first 60 rows waited behind each other: 445 ms for a true 45, and it never fell | Removed the 1.5 s latency of a slow leader's link |
| Batches are spaced at 1.5 times the throughput | A window that opens at once empties at once, and the banks' queues ran dry in between | Two bursts on the leader's link get equal rates, from 1,246 against 870 |
| The target grows while the groups generate | In the simulator a lease takes 400 to 650 ms however few rows are in flight | The stock is used up, where 20 to 58 jobs of it lay unused |
| Suspended rows prove no throughput under overload | A full link makes banks silent. Their rows raised the window from 45 to 488, and the delay to 1.9 s. | Simulator |
| A row that resumes cancels a suspension | It counted twice, so twice the capacity looked steady | Simulator |
| A silence of up to three times the banks' median latency suspends no row and relays no call | On a full link the relayed calls and the released window added to the queue | Not measured alone |
| Under a rising load a row keeps twice the longest recent commit in reserve | The certification and the callback cross the same full link. 2% were late. | Too little: 12 runs on 5 Mbit/s links and a busy host had 0 to 13% late or expired |
| An idle shard takes a row whatever the last delay was | That delay became the base delay, and the shard refused everything for 3 s | Simulator |
| While commits have a queue, batches, windows and late starts are limited | A batch's 20 calls took the link from the log for up to a second. The leader looked slow and handed over in nearly every run. | Real processes on 5 Mbit/s links, three runs each: 1 to 18% late or expired before, 0 to 5% with small batches and no allowance for generation, none with a shorter target and a longer reserve too. Four later runs of the test had 0, 0.5, 2 and 4%, so it is not solved. |
| So does a queue of collections, under overload | In the simulator, commits bypass that queue. The delay reached 1.8 s, and no row had enough time left. | The small bank on full ledger links loses no check, from 6 |
| A small bank may queue 24 rows instead of 12 | 20 rows/s waited 0.7 s for a window | The same on faster links |
| Half the allowance for generation is no queue | At 70 ms, a cold shard took slow leases for saturation | The simulator's distant network refuses nothing |
| A commit or lease of over 1.7 s is a stall | Its sample refused the rows that would have replaced it | At 500/s, refusals end within 1 s of a stall's end, from 4.2 to 4.7 s. At 20/s they still take up to 2.5 s, from 7. |

Every replica measures the groups' rates, so a new leader starts warm. An agent's frame costs about 500 us and a row 13 us, so under overload a batch waits until a group has room for 64 rows,
or for most of its window or stock.

## What failed

| Attempt | Result |
|---|---|
| The proven throughput as a floor of every forecast | Stalls passed, but stock and cohorts inflate it up to twice, and 429s came after 1.1 to 2.2 s |
| The target follows the recent delay whenever no row is refused | It crept to its limit in each onset, and small banks were refused for their cut-offs |
| A group's window twice the shard's, for larger batches | One slow lease shrank the shard's window: a goodput of 0.51 where workers bind |
| 100 ms between partial batches while triples are short | A second of production waited in the groups' stocks, was counted as supply, and never came |
| Exempting every bank that offers less than the largest one gets | At an onset that is nearly every bank, and all overload runs had late 429s |
| Reviewing every queued row until the capacity is known | Quadratic with 60 s timeouts. Only each bank's last row is reviewed again. |
| The shorter target under every rising load with a commit queue | The leader's link at 75 to 90% of its capacity lost 1.5 to 2.4% in a fault |
| A search over 14 constants | Ten evaluations moved a weighted count of misses from 40 to 35. The structural changes above gained more. |

## Not solved

[admission-recovery.md](admission-recovery.md) has the later changes, which ended the misses after a failover or a stall and beside a slow bank.

| Case | Cause |
|---|---|
| Late 429s when a cold shard gets four times its capacity | The capacity shows after three rounds and a queue, about 0.75 s. More has arrived by then than can be served, and refusing sooner also refuses a cold start below the capacity. |
| A dead bank at 75 ms | Those rows have about as much time left as an evaluation takes |
| Late jobs after a loss of four fifths of the capacity, or at under 4 jobs/s for a group | The rows in flight are already too many, or a single row is a large part of the window |
| The leader's link near its capacity | Its delay shows only after two passes through one queue, so the first forecast is too low |

The leader does not see a queue in a submitter's own agent, which the credits limited.
