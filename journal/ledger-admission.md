# Admission control

## Problem

Under a burst from one bank at three times capacity, admitted jobs must finish, the other banks must not notice, and the queue must stay
short. Below capacity nothing may be refused, although a 500 ms failover leaves a backlog that looks like overload. Capacity is not a
constant: it is the least of triple production, evaluation CPU and slots over latency, and each changes with faults.

## Design

- **Prediction**, per candidate, is the largest of three waits: for a slot, for stock, and the queue over its measured drain rate. The third
  exists because reported production is an upper bound. With a report four times too high, the model below still has a median of 182 ms,
  against 168 ms with a true report.
- **Two limits.** Everyone is refused at 60% of the job's slack, and heavy banks at 30%, so the others have room from a burst's first moment.
- **A short queue only when overload lasts.** After two 500 ms windows in which the minimum wait rose above 150 ms or a heavy bank was
  refused, the heavy banks' limit falls to 150 ms. A failover's backlog rises once and then falls, so it never qualifies.
- **Fair share by rate**, from decayed counts. Shares of queue occupancy need no rates, but an ordinary bank at 60 jobs/s has 9 jobs in a
  150 ms queue against the bursting bank's 18, which Poisson noise crosses all the time. That was computed and not built.

## What the model found

`src/admission/tests` runs the real state machine and admission control against four modelled groups of 400 jobs/s in all, under four
bottlenecks. Each change was made by itself, except that the second and third were made together.

| Symptom | Cause | Change | After |
|---|---|---|---|
| 17 of 5,496 ordinary jobs refused, 3 s into a burst | The share came from the admitted total, which dips while the first queue drains | Use the larger of the admitted and the leased total | 0 |
| 33 of 6,632 refused after a failover at 85% load | One refusal at the 30% limit started congestion, and its 150 ms limit | Two windows are needed | 0 |
| The same run | Leases that spanned the outage inflated the service time | Such samples are ignored | |
| Median 618 ms where 470 was expected (320 ms of service) | A heavy bank's limit grew as its admitted rate fell below the share, so the queue oscillated | Compare it with the other heavy banks instead | 536 ms |

Final figures of the model, for a burst of 1,200 jobs/s on 100 or 280 ordinary jobs/s: no ordinary job refused, none expired, goodput 393 to
415 jobs/s, longest latency 1.45 s. Two heavy banks that offer 1,200 and 240 jobs/s get 2,811 and 2,561 jobs.

## On real processes

Two groups on a machine at a load average above 100, where they finished about 140 jobs/s; 50 ordinary jobs/s and a 15 s burst of 2,000. During
the burst every admitted job was on time, the median was 300 to 500 ms after the first two seconds, and refusals had a median of 28 ms and a p99
of 470 ms. Two seconds after the burst the ledger wrote nothing for 1.9 s, probably because of other writers on its disk, and 157 jobs expired.
Admission control does not model commit latency, so it admits jobs into such a stall.

A second run, with a burst of 1,500 jobs/s at a load average of 250: all 3,228 admitted jobs on time, and 98.2% of the other banks' jobs. Most of the 22
misses were refusals in the second before the burst, when the starved machine already took 1.4 s for a job. Refusals had a median of 86 ms and a p99 of 872 ms.
