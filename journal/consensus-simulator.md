# A deterministic simulator without compiler flags

## Problem

A failing seed must replay, on a plain `cargo test`. Tokio's paused clock is deterministic, but its `watch` channel,
which openraft uses throughout, wakes receivers in an order drawn from a generator that only `--cfg tokio_unstable` can
seed. A simulator also has to pause and kill one replica's tasks, which a Tokio runtime cannot do.

## Options

| Option | Result |
|---|---|
| `turmoil`, one runtime per host | Not built. It needs the flag for replay, and steps every host through every millisecond. |
| **An `Executor` trait, and a seeded scheduler inside one paused runtime** | Chosen. Wake-ups go into a sorted set and the seed picks the next task, so wake order is irrelevant and each seed also explores interleavings. Pause and crash are a filter and a drop. |

It costs production a wrapper around openraft's runtime (`runtime.rs`), which also gives crash-only shutdown: cancel
every task. openraft's random election timeout would be the other source of nondeterminism, but its timer is off. A seed
of 40 faults takes 0.11 CPU-seconds in a release build.

## What planted bugs showed about the checker

The first checker only compared histories. It passed 60 seeds with acknowledgement before fsync planted, because a write
is lost only if all five replicas lose power within the same few milliseconds, and all five torn writes come out short.
Checking the cause instead (an entry's seed must be durable on three disks when it is first applied) fails 38 of 60
seeds. Acknowledgement before quorum went from 3 to 51.

A first stale-read patch also passed, for a reason not established; it still sent each read through Raft's task and only
ignored the answer. The committed patch skips Raft, and fails 5 of 60 seeds and a directed test.

The random seeds found no safety bug in the implementation. The directed tests found the failover tail
(`consensus-failover.md`) and oversized log padding (`consensus-log.md`).
