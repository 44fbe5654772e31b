# One window instead of five controllers

This simplifies [admission-credits.md](admission-credits.md), whose design choices still hold.

## Problem

The "one rule" had grown to about 30 constants, three phases, a proportional decrease, a probe, saved-up shares and a second controller in the agent. It still missed
its target: a cold shard with a low capacity expired jobs, and a starved agent was named as missing.

## Method

The queueing model of `admission/tests/overload` ran about 300 scenarios of 30 s for each variant, in 12 s of one core.

| Set | Scenarios | Figure |
|---|---|---|
| Full | 20 groups at 700 and 233 jobs/s; 4 bottlenecks; 60 and 400 ms; 2 and 4 times; 3 and 60 s; one or two agents | Runs of 64 with a goodput below 0.9 or over 0.1% expired |
| Small | The same at 140 and 60 jobs/s | The same |
| Peak | Cold starts, failovers of up to 1.3 s, slower networks and late banks at 500 jobs/s; 60, 400 and 900 ms | Jobs not on time |

## What each old mechanism gained by itself

| Removed | Full | Small | Peak | Other | Verdict |
|---|---|---|---|---|---|
| Nothing | 6 | 31 | 0 | | |
| The assumed rate | **0** | **9** | 47,763 | | The cause of the cold misses, and needed only at long delays. Now the smaller headroom. |
| Its scaling by the shortest delay | 19 | 36 | 0 | | Kept |
| The factor 1.5 on the first results | 3 | 29 | 244 | | Deleted |
| The probe | 6 | 27 | 0 | | Merged into the headroom |
| The proportional decrease | 8 | 34 | 0 | Collapses to a goodput of 0.03 | Replaced by removing the headroom |
| The stall phase | 6 | 31 | 5,928 | | It only undid the decrease. Deleted. |
| Its doubled window | 6 | 31 | 151 | | Deleted |
| The memory of the peak throughput | 6 | 31 | 2,471 | | Kept |
| The supply bound | 14 | 42 | 0 | Bursts cost other banks 473 jobs | Kept |
| The cap on delay samples | 6 | 31 | 0 | | Deleted, wrongly: three stuck 60 s jobs then refused 30 checks of an idle cluster. Restored, and jobs older than 5 s are no sample. |
| The memory of the peak delay | 6 | 31 | 0 | | Deleted |
| The agent's required time | 6 | 28 | 0 | | Kept at one delay, for short timeouts, which the model lacks |
| The ledger's required time | 6 | 30 | 0 | Four times the expiries | Kept |
| Saved-up shares | 6 | 28 | 0 | Light banks on two groups lose 4.2%, not 2.5% | Replaced by subtracting the usage |
| Whole jobs in the fair share | 6 | 31 | 0 | Two groups collapse to 0.03 | Kept |
| The agent's own controller | 6 | 31 | 0 | A slow link carries 0.13, not 0.95 | Replaced by the same `Window` |
| Waiting for a credit | 6 | 28 | 411 | A 60 s burst loses 5,985 jobs | Kept |
| Shorter waits after a refusal | 6 | 31 | 0 | | Deleted |
| The released rate in the queue's bound | 6 | 31 | 0 | A 60 s burst loses 210 jobs | Replaced by a larger minimum |

## The new rule

The window is the peak throughput times 1.2 s, *plus* a headroom. Adding it, where the assumed rate was a maximum, makes a cold window grow fast, so the headroom can be a third of
the old initial window. It has 0 misses in Full, 10 in Small and 0 in Peak. In Small the expiries fell from 0.64 to 0.26%, and the losses of light banks from 8.0 to 1.8%.

| Change, by itself | Effect |
|---|---|
| Headroom of 12, 16 or 20 jobs/s | Peak 197, 4, 0; Small 12, 11, 16. It is 17. |
| Initial headroom of 600 ms, not 800 | Peak 382 |
| No usage in the limits | Light banks on two groups lose 16%, not 2.5% |
| A sliding sum as the throughput | Faster growth, but it holds bursts: light banks lose 0.45% in Full, not 0.03% |
| Overload by the offered rate alone | I had swept only 2 and 4 times. At 1.1 and 1.4 times, 23 of 32 runs missed. With the congested fraction, 0. |
| Reducing the headroom at any delay above the target | Simpler, but a 1.3 s stall at 900 ms refuses 10 |
| Removing the headroom at once, not in proportion | Small 14 to 10 |
| A wait of a half, two fifths or a third of the timeout | A half expires 1% behind a slow link; a third gives Peak 85 |
| Reserving twice the target while triples are short | The simulator's CPU-bound workers expired 4 to 5 jobs without it: a job waited 1.2 s, then 0.9 s for a batch |
| The job size from live jobs, not from results | The simulator's jobs are a twentieth of the default size, so its first window was 20 times too large |

A window below one job for each bank first deadlocked, since all banks without usage had the same limit of zero. The bank's ID now breaks the tie.

On a slice whose agents' hosts were saturated, at four times, 99.76% of the admitted jobs were on time: the 202 took 1.06 s, mostly the wait for a credit. A lasting overload now allows 350 ms.
The model and the simulator pass with it; the slice was not repeated.

## A starved agent

One of 20 agents ran at nice 19 beside two busy loops. At 110 jobs/s it was missing from 238 checks, and 51 expired. Its heartbeats showed why: the saturation flag alternated,
because a thread that waits for a CPU counts as idle, and a heartbeat took up to 2.3 s, since it passes the agent's queue several times. A longer tolerance alone (6 s) left 64 missing.
With the lateness of a timer as a second sign, and 4 s, none was missing in four runs of 110 to 400 jobs/s. A distant bank has no such lateness, so it is still bypassed.
The price: an agent that stops while it is saturated is bypassed after 4 s, not 2.

## Fourth copies on full links

With ledger links of 25 Mbit/s, the simulator's goodput at four times was 88% of the capacity, under the old rule too. The test had passed until the application's input grew, so the
guesses were a stale capacity, discarded jobs and wasted early fetches. All were wrong: each run measures its capacity, and fetches use the other direction. A count of every message found it:

| Seed 0, the last 18 s | Inbound links, Mbit/s | Wait of a copy, mean | Copies | Goodput, jobs/s | Copies per job |
|---|---|---|---|---|---|
| At capacity | 24.7 to 25.0 | 110 ms | 3,323 | 61.1 | 3.02 |
| Four times | 24.8 | 360 ms | 3,300 | 54.8 | 3.34 |
| Four times, fixed | 25.0 | 320 ms | 3,317 | 61.7 | 2.99 |

Seeds 1 and 2 at four times, and seed 3 at two times, give 61.1 to 61.6 jobs/s with the fix.

The window keeps a queue in the links, so copies outlast the leader's 250 ms and it answers `MissingCopies`. The agent then replaced each copy that a holder had confirmed and the leader had not named.
But a confirmation leaves on an idle outbound link, while the announcement waits 60 ms in the leader's full inbound one. So a copy that arrived in those 60 ms was sent again.

| The agent replaces a copy that the leader does not name | Why not, or why |
|---|---|
| If the submission had claimed it, so that the leader asked the holder | Not built. It is exact, but each copy on a holder that the leader does not reach costs 500 ms, not 250 |
| Never; the leader waits until the deadline | Not built. Such a holder would expire the job |
| **If it was confirmed in the first half of the wait for that response** | No new constant, and the tolerance grows with the leader's queue. A later copy is judged by the next response |

## A saturated host

One run had 84% of the capacity at two times, so I suspected the cost of refusals: each is a linearizable lookup, or two after a wait of 250 ms. But that capacity came from another minute of a shared
machine. Alternating runs of 15 s, on four cores with two groups and 20 banks:

| Offered, jobs/s | Goodput in four rounds | CPU-ms per job | Refused checks of the six smallest banks |
|---|---|---|---|
| 140 | 127, 120, 125, 110 | 30.2, 31.6, 30.0, 32.4 | None |
| 250 | 131, 113, 88, 119 | 29.8, 33.4, 36.7, 31.4 | 0, 3.8, 12, 1.6% |
| 500 | 128, 121, 103, 125 | 30.7, 32.0, 34.3, 30.5 | 24, 30, 40, 26%; they exceed their share |

Three refusals for each job cost less than the noise, so nothing was changed. Every admitted job was on time. In the run with 88 the cluster used only 3.4 of its cores; I did not record whether other work had the rest.
Its seed gave 119 in the fourth round.

## Not solved

- **The goodput through a starved agent.** A submitter's timeout returns the credit while the request still waits in that agent, so the first overshoot repeats. With the wait of 350 ms, four runs had 98.4 to 99.2% of the admitted jobs on time, and three had expiries; two earlier runs had 99.3 and 99.5% and none. The two versions were not run alternately. See [the manual](../docs/internals/admission.md#measurements).
- **A cold shard at 7 jobs/s per group or less, on a slow network.** Four times that load fills 2 s before the first results differ from those of the peak at 900 ms.
  In the simulator's link scenario the small bank lost one job to its cut-off in one of three seeds, so that test exempts such jobs in the first 6 s.
- **A sudden loss of two thirds of the capacity** expires 1 to 2% of a 30 s run (before: 3%), while the peak throughput decays.
- **Consensus messages on full links.** In the runs at 25 Mbit/s the replicas exchange five times as many messages as at capacity, mostly empty appends and their responses.
  They are under 1% of the links' bytes in the simulator, which counts no headers. The cause was not found. With 60 s timeouts, the run at 25 Mbit/s
  reaches the simulator's limit of 400,000 messages, as it did before the fix, so that combination has no result.
