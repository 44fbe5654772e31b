# A lease and the replacement of its triples

**Problem.** The coordinator started all replacement batches when a lease committed. For 64 rows each member then sent 35 MB of generation beside 5 MB of rounds.
The rounds have priority in the worker's own loop, but not on its link or in its kernel. On 400 workers, lease to signature grew by 4.5 ms for each row, of which a member computes for 0.45.

**Decision.** A block counts as part of the pool until its row is signed. The pacer keeps that block's credit until then, unless the stock is below a third of the pool.

| Option | Decision |
|---|---|
| A longer plan timeout alone | A prototype took 170 ms against 178 |
| No generation while any lease has unsigned rows, unless the stock is low | A prototype took 61 ms against 187 for single leases. Rejected on paper: a group that always has a lease would stay at a third of its pool, which the scheduler reads as load. |
| One batch at a time during leases | A prototype took 94 ms against 61, and has the same flaw |
| **Only the unsigned rows' own credit waits** | Chosen. It shifts generation by one lease's duration, so the stock is level under any load that generation can carry. |

Members hear of a lease one commit before the coordinator does, and report its blocks as leased. Those count as unsigned too, or an idle group would start its refill in that gap.

## Its own gain

`group_rate --bank-count 20` with Poisson arrivals, on five cores of a heavily loaded host, through a TUN device that delays each packet, with CUBIC and an MTU of 60,000. The builds alternated, and differ only in this rule.

| From a batch's arrival to its results: p50, ms | Replaced at once | After the signatures |
|---|---|---|
| 25 rows, 50 checks/s, 20 ms round trip | 267, 247, 233 | **191, 175, 158** |
| 48 rows, 100 checks/s, 2 ms | 326, 814, 625 | **186**, 1,820, **234** |

In the run with 1,820 ms the host left the group less than the offered rate. The rule then does nothing, since the stock is low.

## A full pipeline once the stock is low

On 100 one-core machines, groups without stock had 30 to 45% idle or withheld time at every member. They ran five batches, and more only just after a lease. A group with leases and less than a third of its pool
now keeps 16 in flight, which a new epoch reaches by one more for each finished batch. In `group_model --rate 130 --row-count 48 --round-trip-ms 2 --write-us 300 --byte-ns 14`, one run each, the members were 90% busy before,
94% with 8 batches, 96% with 16, 90% with 24 and 96% with 32.

**Tests.** `blocks_of_a_lease_are_replaced_after_its_signatures` failed without the rule. `stock_stays_level_while_leases_always_overlap` covers the sustained load.
