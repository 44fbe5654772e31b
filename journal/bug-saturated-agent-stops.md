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

## What remains

A saturated agent that is paused keeps its connection: `saturated_agent_that_is_paused_is_late` is expected to fail. From the leader it looks like a starved one, whose
heartbeats take up to 2.3 s, and a shorter tolerance [named such a bank as missing](admission-one-window.md#a-starved-agent) from hundreds of checks.
