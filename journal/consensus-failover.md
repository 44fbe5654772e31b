# Failover within 500 ms

## Problem

A follower in openraft campaigns after its lease (`election_timeout_max`) plus a further random election timeout. To
fail over in 300 ms the lease must be about 150 ms, and then a 150 ms stall of a loaded leader refuses writes. So the
library's timer is off. One task campaigns at lease expiry plus up to 41 ms, which allows a 250 ms lease. The same task
keeps a recovering replica from campaigning.

## The tail

The median was right at once, but the simulator's 40 seeds showed a 564 ms failover. openraft orders ballots by
(term, node), so votes never split. But a higher-numbered candidate that starts a millisecond late loses the election
and then deposes the winner, and the winner's followers refuse everyone for another lease.

Leader killed, simulated time, fsyncs of up to 2 ms. Each cell: failovers above 500 ms, and the worst.

| Variant | Round trip up to 2 ms | 20 ms |
|---|---|---|
| Nothing | 5 of 400, 564 ms | 3 of 400, 958 ms |
| A deposed winner campaigns again at once | 3 of 400, 558 ms | 8 of 400, 958 ms |
| A deposed winner pre-votes after 50 ms | 6 of 1,000, 545 ms | 9 of 1,000, 958 ms |
| A replica that granted a pre-vote defers its own (commit a2f891d) | 2 of 400, 549 ms | 0 of 400, 391 ms |
| The last two together | 3 of 700, 546 ms | 0 of 700 |
| **The same, and the deposed winner forgets its rivals** | 0 of 1,000, 303 ms | 0 of 1,000, 398 ms |

The median is 268 and 360 ms in every variant. The two re-campaign variants were guesses made without reading another
trace, and neither helped by itself. Reading the trace of the combination took a minute and showed that the deferral was
blocking the deposed winner's pre-vote. Standard Raft ballots would make the late candidate harmless, but bring back
split votes and a partial order that the recovery proof would have to handle; they were not tried.

The deferral starts at most once per timeout, because a replica that can send but not receive asks for pre-votes forever.

## Smaller decisions

- Only the ballot is stored, not openraft's `committed` flag, since no boot resumes leadership. That removes two of the
  fsyncs in series during an election.
- An election without a winner doubles the timeout, up to eight times, so that one completes on disks with 1 s fsyncs.
- A leadership transfer skips the pre-vote, which is where a candidate refreshes its peers' epochs. So a probe from a
  recovering peer makes a replica probe at once.

In real time, 20 benchmark runs of 3 to 10 s at up to 20,000 jobs/s, at a load average near 60 on 32 cores, had no
failed command.

One run of `bulwark bench --groups 2 --rate 50` with real processes killed, paused, isolated, wiped, rolled back and
skewed the leader in turn, at a load average above 120. The longest write outage that a client saw was 478 ms, with no
violation and no late job.
