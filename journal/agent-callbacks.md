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

## New callbacks before a backlog

One cursor read the outbox oldest first, so a backlog was ahead of every new callback. Now a poll returns the *newest* callbacks of a range and
names the range that it covered. The agent keeps the unread gaps, and reads them in a second lane with slots of its own. Priority inside the
agent is not enough if the endpoint queues, so that lane's window shrinks while attempts take 100 ms longer than the shortest.

Real processes, on a shared host (load average 35 to 110): 70,000 redeliveries wait behind an endpoint that answers 503 and then takes 10 ms, with 20 new jobs/s.

| Three runs each | New jobs late | Their p99 | Drain |
|---|---|---|---|
| a3fc69a | 280 of 456, 242 of 436, 201 of 381 | 17.2, 15.2, 13.0 s | 23.6, 22.4, 19.4 s |
| 66f95e1 | 0 of 412, 416 and 542 | 65, 98, 220 ms | 21.1, 21.4, 29.6 s |

The window's own gain was not measured on real processes.

## Several waiting polls

With one poll, a callback that is enqueued while the next poll is on its way waits for it. I first designed a cursor in the leader for each
agent, so that each waiting poll gets one event. The polls of a dead connection would then swallow events. Instead one stateless poll waits for each of the
next eight numbers; a burst arrives up to eight times, and the agent drops the repeats.

From the decision to the start of the callback, at a 70 ms round trip and 50 jobs/s from 10 banks, two runs each: mean 42 and 41 ms, p99 89 ms
before (233a3b5); mean 36 ms, p99 38 and 40 ms after (66f95e1). The floor is 35 ms. The median did not move.
