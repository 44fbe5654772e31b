# Suspicion and the choice of the coordinator

## Problem

A takeover must fit into an 800 ms lease, on hosts that starve processes for hundreds of milliseconds, with 1,000 idle workers on
one machine.

## A clock that stops

A process that wakes from a pause finds every timeout expired. Patching each timer was the obvious fix. Instead all timers read one
clock, which counts at most 20 ms of any late wake-up. With that limit removed, a coordinator that is paused for 2 s suspects all
four peers on wake-up; with it, none. The first version of the test passed either way, because its scheduler delivered the waiting
heartbeats before the timer.

Lease renewal was on that clock too, which was wrong: the ledger's clock does not stop, so a starved coordinator renewed less often
just when its jobs were slowest. It now uses monotonic time.

A king that replaced a paused king waited for that member's consistency share until it was suspected: 207 ms for the job, against
a test limit of 200. The limit was first raised, which was the wrong fix. A king no longer waits for a member that has already been
silent for the consistency timeout, and the limit is 200 again.

A peer that returns within 500 ms of falling silent raises the timeout by 100 ms, up to 500 ms, for 10 s. That has a cost: when
members pause for 400 ms in every second, the group learns to wait those pauses out, and p99 reaches 430 to 480 ms in the model.

## Heartbeats

All pairs at 50 ms would be 400 messages per second in each group. Only the coordinator's links need that rate, so the other pairs
use 250 ms until a coordinator is needed: 208 per second, by count. Each heartbeat announces its interval, and a change of state is
sent at once. An idle worker uses about 0.3% of a core, and a coordinator up to 0.5%.

## Who may claim

If any member that misses the coordinator could claim, one broken link would make two members depose each other forever. A claim
needs three live members that all want a new coordinator. A coordinator with a quorum has at most two such members.

After the ledger is restored from older disks, its term can be below the one that the workers know, and a claim on the known term
would never match. Claims name the ledger's last answer, and so raise its term until it is new again.

## Measured

On real processes at 25 jobs/s per group (735e963), a rolling restart of all 20 workers and 5 replicas delayed no job beyond
128 ms. Killing, pausing and isolating the ledger's leader expired no job and ran none twice.
