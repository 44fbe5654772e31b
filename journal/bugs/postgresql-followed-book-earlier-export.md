# A followed book returned to an earlier export

Found by an independent model tester.

**How it showed.** A job that fills the table ran again with the export of two days before. Its stored `as_of` went back by 48 hours, and a debtor was approved.

**Cause.** A followed book has no version, so only the age of its `as_of` was tested.

**Fix.** The agent keeps the newest stored `as_of`, also in a file, and uses no book that is over a minute before it. That minute is for bookings that store their own `now()` and commit in another order.
An agent that never read the later export cannot know of it.

**Test.** `hidden_debt::followed_book_does_not_return_to_an_earlier_export`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** At most one synced write a minute. After a restore, or a long transaction that stores its start, the bank is missing until it stores a later `as_of`.

## A control row for each loan

Another independent model tester loaded today's export and then yesterday's, between two snapshots, and the debtor was approved. A funded hold also counted beside its loan until the next snapshot.

**Cause.** With a control row for each loan, or totals at snapshots only, only a snapshot advanced the book's `as_of`.

**Fix.** The cursor's `as_of` is the control relation's after each read. The cursor knows one loan with the least `as_of`, and a read selects the least again if that loan changes and no changed loan keeps that time. With totals at snapshots only, each read with changes selects it.
The greatest changed `as_of` was no substitute: it refuses a bank that loads its cards more often than its mortgages. Storing each loan's `as_of` needs no scan, but about 40 bytes a loan and a second copy.

**Tests.** The test above now has all three forms, and `followed_book_has_the_least_stored_as_of_of_its_loans_after_each_change` compares the two times.

A tester then showed that one update of that loan kept a bank of 4 million loans missing for 15 s: the query ordered ties by `loan_id`, which no index on `as_of` serves, and formatted every row. It now does neither, and an update that keeps the time needs no query: `change_that_keeps_the_least_as_of_needs_no_search_for_it`.

That tester also dated an export 5 s ahead of the server. The agent took that for the server's clock, stopped following `as_of`, and accepted yesterday's export. A stored `as_of` now stays one, and a snapshot reads a future one twice to tell it from a clock: `export_that_is_dated_ahead_of_the_server_is_not_replaced_by_an_earlier_one`.

**Cost.** Such a read takes a second round trip, and without an index on `as_of` a scan, as does each snapshot. A job that always updates the oldest loans next causes one for each of its transactions.

## A control relation that mixes `now()` with stored times

A further independent model tester found two cases. While no row had a stored time, the agent recorded `now()` as one, and refused the next export. And after a snapshot whose least time was `now()`, it tracked nothing until the next one, so yesterday's export replaced today's.

**Cause.** Whether the book had a stored `as_of` was a mode that each snapshot inferred from the least time of all rows, and that reads changed by rules of their own.

**Fix.** The server leaves out the rows whose `as_of` is the transaction's `now()`, in a snapshot and in a read. The cursor has the least of the others, or none, whatever it had before. That deleted the mode, the rule that the last stored time stays, and the update of `as_of` in `apply_changes`.

**Cost.** `clock_timestamp()` cannot be told from a source that is ahead, so it is refused where a read does not have the whole control record. A time that is over a minute ahead, or NULL in every row that is not current, now refuses the book beside `now()` rows too.
Totals at snapshots only can be too slow for a read, so their `as_of` is read between snapshots only once the agent has seen a stored one.

**Tests.** Four in `hidden_debt`, of which one compares the book's time with a query after random changes and reloads. The former expected failure is `export_that_follows_a_snapshot_without_a_stored_as_of_is_not_replaced_by_an_earlier_one`.

## Several exports

A book has one `as_of`. If its mortgages are a week old, its cards can return from today's export to yesterday's without changing that. This is open, and `earlier_export_beside_a_still_earlier_one_is_refused` is the expected failure.

| Option | Why not (none was built) |
|---|---|
| The greatest `as_of` never falls | It also falls when the newest loan is repaid, or between a job's `DELETE` and its `INSERT`. A bank that stores each booking's time would then be missing until its next booking. |
| No loan's own `as_of` falls | It needs about 40 bytes a loan, kept through deletions, reloads and restarts, and a reused `loan_id` looks the same. |
| One `as_of` for each `UNION` branch | It misses exports in one table, or in its partitions, and infers the exports from the view's shape. |
