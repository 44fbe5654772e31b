# HANG29: on a lossy network, a lossier member keeps its seat

**Found by** a model's measurements.

**Symptom.** With 1% loss everywhere and 5% more at one member of each group, an earlier release ran out of triples on real processes, and 72% of the offered
jobs were on time. That run was not repeated. In the simulator, such a member still generates triples after the time in which it should be replaced.

**Cause.** A late seat is evicted only once a batch is overdue, and this member's link carries nearly its group's load, so its queue grows slowly. With seed 0, the three
members were evicted after 4.0, 4.4 and 5.4 s, and the test allows 4.5 s.

**Fix.** None was built. In the first seconds, that seat's waits are about twice the quorum's, as are those of healthy seats on
[uniformly full links](slow-worker-links-expire-jobs.md). A lower threshold would evict those too.

**A second form: an empty stock.** After an unrelated change of the workers' polls moved the random draws, seed 0 evicted the member within the limit, and failed later with a refused job.
The offers in group 2's reports show why. Its full stock is about 3,900 blocks.

| Time, s | Event | Offered blocks |
|---|---|---|
| 12.5 | Member 3 starts to lose 5% more | 3,552 |
| 16.9 | It is evicted, after 4.46 s | 2,128 |
| 17 to 22 | With a guest, 8 to 10 batches are in flight, and the stock does not refill | 1,908 to 2,000 |
| 22.5 | The healthy member 1 is evicted | 1,008 |
| 23 to 36 | With two guests, up to 16 batches are in flight. Only members 0, 2 and 4 hold their blocks. | 1,128 to 1,364 |
| 37.0 | The healthy member 2 is evicted, and a slow member counts as no holder | 140, then 0 |
| 38.6 | The first refusal, 10 s after the extra loss has ended | 0 |

At 1% loss and 20 ms, the modelled congestion windows carry 56 Mbit/s between two workers, which a committee with guests fills at 25 jobs/s. So the late eviction uses up
45% of the stock for good, and the two false ones are [C15](slow-worker-links-expire-jobs.md). The polls have no part in it.

**Test.** `lossier_members_of_a_lossy_network_are_replaced_and_return` in `crates/simulator/tests/slow.rs` is expected to fail at the seat. A refusal does not satisfy its mark.

## A second attempt (KD6)

Since [kings allow for a queue](../uniformly-full-links.md), 15 of 16 seeds fail at the seat. In three of them the members were evicted after 3.7 to 8.6 s. These changes were tried, each on seeds 0 to 5, and none was kept:

| Change | Passed | Kept the seat | Passed a trial | Refused a job | Uniformly full links at 20, 30 and 40 Mbit/s |
|---|---|---|---|---|---|
| A late seat need not exceed the time of the king's own queue | 2 | 2 | 0 | 2 | Each evicted a healthy member |
| Two witnesses instead of three | 1 | 3 | 0 | 2 | Not run |
| Both | 2 | 0 | 3 | 1 | Not run |

So the evidence that finds this member sooner also evicts healthy ones, and a trial is too light to keep it out. The transport's counts of lost segments would tell the two cases apart. An [earlier detector](../worker-lateness.md) used them, and was not rebuilt.

## Why `lossy_network_changes_no_committee` depends on its seed

It is the scheduler's cold start. Three of the seeds 0 to 23 fail, each by a refusal 0.6 to 1 s after the shard's first check, with a nearly full stock.
The window then has 7 to 15 rows, and 12 to 22 wait. The measured delay has risen to over 340 ms from about 116, which fits one retransmission timeout of 220 ms among so few rows.
Any change of timing moves those timeouts to other seeds: with the followers' measured latency, the seeds 2 and 23 fail. No fix was tried.
In the scheduler's model, one commit of a cold group that is 220 ms late refuses 19 checks, at a third of the capacity: `lost_packet_refuses_nothing_on_a_cold_shard` is expected to fail.
