# Checks failed for 2 s when a busy or just paused agent stopped

HANG7, found by the promise check, and reproduced by an independent model tester.

## How it showed

An agent was paused for 0.7 s and killed 1 s later. The checks of the next 2 s got 424 or 429.

## Cause

The leader takes up to 4 s of a saturated agent's silence for a queue, and kept doing so after its death.

## Fix

An agent without a connection to the leader has no heartbeat in a queue, so its saturation no longer counts.

## Tests

`saturated_agent_that_loses_its_connection_is_late`. On real processes every check succeeded in three runs. In a further run, with four clusters on three cores,
the absence was confirmed too, but 8 jobs expired in their last third and 4 got 429.

## Cost

A replica looks at its saturated agents four times a second.

## A saturated agent that is paused

It keeps its connection, so 56 of 216 checks still failed. From the leader it looks like a starved agent, whose heartbeats take seconds, and which a short tolerance
[names as missing](../admission-one-window.md#a-starved-agent). But a starved agent has had slow heartbeats before.

**Fix.** The tolerance is three times the agent's highest delay of about the last 16 heartbeats, between 2 and 4 s.

**Failed attempt.** With twice the last delay alone, a starved agent was missing from 498 checks in one run.

**Tests.** `saturated_agent_that_is_paused_is_late` failed before, and `prompt_heartbeat_of_a_starved_agent_does_not_end_its_tolerance` covers the failed attempt.
On real processes, 1 of 234 and 3 of 260 checks got 429, and none got 424.

**Cost.** A busy agent that was prompt, and then answers nobody for 2 s, is missing like an idle one. In five instrumented runs with a starved agent, no delay was between the new
tolerance and 4 s. That agent exceeds 4 s in about half of the runs, before and after the fix, and is then missing.

**What remains.** An agent that is paused within seconds of a delay above 0.7 s is bypassed after up to 4 s.

## After the rewrite (KD16)

[One rule for a slow bank](../slow-banks.md) has replaced that tolerance. In the sequencer's model, a saturated agent whose votes and heartbeats take 0.7, 1 or 1.5 s is paused, and no check from then on fails.
Only checks that were already in its queue can get 429: 8 at 20 checks/s and 0.7 s. Their time ran out through the queue and the pause together, and a queue never makes a bank missing.
The test is `saturated_agent_that_is_paused_after_slow_heartbeats_fails_no_later_check`. This was not run on processes.
