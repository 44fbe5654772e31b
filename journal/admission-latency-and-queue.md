# Telling latency from a queue

This replaces the windows and load states of [the leader's scheduler](admission-scheduler.md).

## Not solved

`known_misses.rs` lists the requirements that the scheduler misses.
