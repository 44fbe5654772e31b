# A burst from many banks was admitted at many times the window

HANG1, found by an independent model tester.

## How it showed

Twenty banks each submitted 50 checks at one instant, on a healthy shard at half load. With a window of about 60 jobs, 388 to 527 were admitted, and 54 to 59% of
those expired.

## Cause

While all demand fits, each bank's credits include the whole spare window, so N banks hold N windows until the next heartbeat. The leader never enforced the window.

## Fix

The leader refuses a job unless it, and each live job that it would overtake, can finish in two thirds of its remaining time at the recent throughput. Jobs whose
proposals are open count too. The rule uses the window's own estimates, so steady overload, which the credits hold at 1.2 s, does not reach it. A long timeout counts
as 3 s, since a longer backlog would take every bank's credits. The refusal is `Backlogged`: the agent keeps the contributions, and submits again with a later credit.

| Tried in the queueing model | Result |
|---|---|
| Counting all live jobs, whatever their cut-offs | Refusals below capacity: jobs that had waited for a dead bank or a failover have little time left, but go first. |
| Dividing the window again at each submission | It shifted the credits' timing, and light banks lost 15 of 1,325 jobs, above the test's 1%. Only a new leader does so. |

Splitting the spare window among the banks was not built: one bank could no longer use it at once.

## Tests

`simultaneous_burst_of_many_banks_expires_no_admitted_job`, `concurrent_jobs_beyond_the_backlog_are_refused`, `job_that_meets_a_backlog_is_submitted_again`.
The queueing model now applies the rule in all its scenarios. On real processes, three runs of four bursts each admitted 105 to 195 jobs of a burst, and none expired.
Their steady overload carried 74, 78 and 92 jobs/s, and one run before the fix 77, on three cores of a shared machine.

## Cost

One response in wire version 5; an older agent gets `Overloaded`. A burst on a shard whose capacity is far above its recent load starts at 34 jobs for each group,
and the rest waits for a heartbeat or gets 429. A repeated submission copies its inputs again.

## Full ledger links

The leader refuses the excess only after its collection and its copies. In the model, those copies delayed the jobs that were admitted before, and 6% of a run's admitted jobs expired.
No rule at the leader changed that. An agent now always applies its own window to its submissions, from 14 on. It grows as they end, so one bank still takes the spare window without a heartbeat.
`simultaneous_burst_on_full_ledger_links_expires_no_admitted_job` failed before. The cost: one bank's burst on an idle agent starts with 14 checks, and about doubles in each collection time.

## Bursts from 1, 20 and 60 banks

One run of a development build on four cores of a shared machine, with two groups and 60 banks, whose host is the bottleneck. A steady overload carried 40 jobs/s, so the bursts of 240 and 480 checks are two
and four times the work of one timeout. A cold shard had been idle for 5 s. A warm one also got 20 jobs/s for 4 s, which count too. Every admitted job succeeded within 3 s.

| Admitted of offered | 1 bank | 20 banks | 60 banks |
|---|---|---|---|
| Cold, two times | 94 of 240 | 165 of 240 | 116 of 240 |
| Cold, four times | 114 of 480 | 118 of 480 | 101 of 480 |
| Warm, two times | 193 of 312 | 257 of 312 | 196 of 304 |
| Warm, four times | 153 of 564 | 148 of 561 | 118 of 565 |
