# A snapshot with a future `as_of` superseded its correction

Found by reading the code.

## Cause

The PostgreSQL source refused a future `as_of` by the present time alone, and published no version, so [the agreement](../book-agreement.md#a-future-as_of-stays-refused) never recorded it.
Once the clock had passed it, the stale rows were the bank's newest book. A standby was worse: it replaced `as_of` by its replay time first, so it refused nothing, and every heartbeat made the stale rows newer.

## Options

| Option | Decision |
|---|---|
| Publish the refused version, and let the agreement record it | Rejected. A lagging standby later publishes its replay time, which matches no record. It also needs ledger time. |
| Record `as_of` alone | Rejected: the right book of that midnight has the same one. |
| The source records the stated `as_of` and the digest, before any clamping | Chosen. Files, snapshots and the agreement share the predicate `is_postdated` and the refusal. |

An agent that first reads those rows after their `as_of` sees a table that was loaded then: rows have no modification time, unless the server sets `track_commit_timestamp`.

## Test

`snapshots::future_as_of_stays_refused_after_that_time_and_on_a_standby`.
