# Retrying callbacks

## Problem

Two failures look alike from one attempt, and need opposite policies. After an *outage*, the backlog should flow within a second, however
long the outage was. A callback that the endpoint *always rejects* should be retried ever more rarely, and delay nothing else.

## Options

These were compared by reasoning; only the last was built.

| Option | Outage | Rejected callbacks |
|---|---|---|
| In order, stopping at a failure | Quick recovery | One blocks the bank forever |
| Exponential backoff per callback | Recovery takes as long as the outage did | Good |
| Backoff capped at 1 s | Quick, but a backlog of N costs N attempts per second | Each costs one attempt per second forever |
| Repeated passes over the outbox | Constant memory | One pace for all, so either slow recovery or constant retries |
| Backoff that depends on others' successes (kept) | Quick | Good |

A failure is *isolated* if another callback has succeeded since this one last failed. Only isolated failures take the delay beyond 800 ms.
Eight other failures in a row are an outage: retries slow to one per 100 ms, and any success ends it. First attempts have their own slots and
ignore all of this, so new traffic is itself the quickest probe.

Memory holds 16,384 failed callbacks per shard. Further ones are dropped, since the outbox is the durable queue, and the cursor returns to 0
once there is room.

## Measurements

In the schedule's virtual-time tests, with 10 ms per attempt:

- 500 rejected callbacks among 6,000 over 60 s: every other callback takes one attempt, and no rejected one reaches 20.
- A 10-minute outage with 1,000 waiting callbacks costs fewer than 7,200 attempts, and the backlog is gone within 1 s of its end.
- A backlog of 40,000 drains completely although memory holds less than half of it.

On a real cluster at 40 jobs/s, a 3 s outage of the busiest bank's endpoint made one callback late, by at most 240 ms.

## Acknowledgements

Each acknowledgement is a Raft write, and there are 240 streams with 60 banks and 4 shards. They are batched for 5 s or 1,024 callbacks, so
a crash repeats about five seconds of callbacks. A graceful shutdown sends the batch first.

The delay was 1 s until `01d2e93`. Side by side on 4 shards at 300 jobs/s, in one run, 5 s took the ledger from 12.66 to 12.00 CPU-ms per job and
the agents from 3.24 to 3.21. A busier shard shares its log entries anyway, and gains less.
