# Kings for the members with spare capacity

**Built twice, and not in the product.** It gains 7 to 16% with one slower member, and may cost checks on a lossy network. It has no run on separate machines in which generation was the limit.
The commit "Choose kings by the other kings' waits" has the better version, and "Remove king balancing" reverts it.

**Problem.** Every seat does the same share of generation, so a group runs at the rate of its slowest machine. In four runs on one-core machines ([the slice](slice-runs.md) and
[400 workers](full-scale-runs.md)), we divided each worker's CPU time by the bytes that it sent. A group's highest value was on average 1.18 to 1.27 times its mean. That overstates the difference
where a member had lost its seat, or was the coordinator, which evaluates nothing. Under overload, a shard of 20 groups also had up to 6 or 9 guests, each of which loads another group's member by half.

A king moves 1,158 field elements for a block, and another seat 235 or 344. So a member that is never king has 63% of the mean traffic, and the others have 109%.

## Options

| Signal | Decision |
|---|---|
| The worker's utilization | Rejected on paper. Behind a tunnel on its core, a saturated machine's worker uses a fifth of it, and a full link does not show at all. |
| The fewest unfinished batches as king | Rejected on paper. A slow seat is in every ring, so it delays all kings' batches. |
| The seat that each king has awaited longest | Built [in a second attempt](#the-second-attempt). It takes one byte in heartbeats. |
| The batches that each member has confirmed | Built first, in the commit "Let a member whose batches lag skip its turn as king". The queue forms at the busiest member, so it confirms last, and the coordinator already has these counts. |

Members take turns, and one that is behind most others skips its turn. It skips a bounded number, since only a king sees which seats are late. Each generation message lists the kings of the
unfinished batches, so any message can still arrive first. The rank tests already cover every king.

## Measurements

`group_model --rate 80 --row-count 16 --duration 20 --round-trip-ms 2 --write-us 300 --byte-ns 24 --cost-factor F`, one run each, in a development build on a busy host. The cells are
jobs/s times MB for each job, which discounts the jobs that the initial stock served.

| MB/s, if one member's traffic costs F times as much | F = 1 | 1.25 | 1.6 |
|---|---|---|---|
| Plain turns | 169 | 139 | 122 |
| Skip at a lag of two batches, at most 3 times | 158 | 154 | 136 |
| At a lag of one, at most 3 times | 168 | 156 | 140 |
| **At a lag of one, at most 7 times** | 173 | 161 | 147 |

I expected a lag of one batch to be noise, and two to be better. In an earlier series of 8 s, with half the cost for a byte and F = 1.5, the second and third rows gained -3% and 7%.

With equal cores it changes nothing measurable. In the runs of [workers-against-1ae7cd0.md](workers-against-1ae7cd0.md), 16 groups finished 1,314, 1,823 and 1,830 checks/s with it, and 1,298, 1,779 and 1,775 without.
One group finished 563, 643 and 605, against 450, 628 and 605.

## The second attempt

On 100 one-core machines under overload, a group's busiest member was 6 to 15% idle, and the others 20 to 45%. The coordinator, which evaluated nothing, was the idlest. Three things differ from the prototype:

- **The coordinator chooses a king by skipping batch indexes.** The index still fixes the king and names the streams, so the protocol and its privacy argument are unchanged.
- **Turns are skipped only while the stock is below a third of the pool.** With the prototype, less work had hidden a member with 5% loss. The coordinator then evaluates too.
- **A member lags if most kings have awaited it longest.** Confirmed batches, in the commit "Let a member that confirms its batches last skip turns as king", missed a member whose links were the bottleneck:
  its last reply was never a whole batch late, and it kept a fifth of the turns.

`group_model --rate 150 --row-count 48 --duration 12 --round-trip-ms 2 --write-us 300 --byte-ns 14`, three seeds:

| MB/s, if one member's traffic costs F times as much | F = 1 | 1.25 | 1.6 |
|---|---|---|---|
| Plain turns | 264, 286, 272 | 220, 210, 241 | 187, 180, 187 |
| By confirmed batches | 254, 260, 284 | 252, 249, 246 | 218, 220, 219 |
| **By the kings' waits, and the coordinator evaluates** | 270, 274, 266 | 245, 244, 249 | 212, 218, 219 |

With production workers over TLS, each on its own core, and a busy loop that takes a third of one core, `group_rate` finished 526, 490 and 469 checks/s before, and **573, 525 and 545** after, alternately.

## Why it was removed

`bulwark-simulator --slow` with the seeds 43, 65, 87, 109 and 131 has 1% loss everywhere, and one capped member in each group. All five passed without it, and one with it:

- Two refused checks after 25 s, in a group that had a guest and had then evicted a healthy member. Loss limits each pair of workers, and we suspect that fewer kings
  put more on each remaining pair. That was not confirmed: the build before these changes evicts healthy members there too.
- Two refused checks in the shard's first second, with a full stock. That is the scheduler's cold start, which any change of a message's size moves to other seeds. It also made `lossy_network_changes_no_committee` fail.

A third attempt should skip turns only where one machine, and not a pair's connection, is the limit. Moving a lagging member to the start of each ring would lower its traffic further, to 51%, and was not built.
