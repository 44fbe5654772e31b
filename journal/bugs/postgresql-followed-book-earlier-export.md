# A followed book returned to an earlier export

Found by an independent model tester.

**How it showed.** A job that fills the table ran again with the export of two days before. Its stored `as_of` went back by 48 hours, and a debtor was approved.

**Cause.** A followed book has no version, so only the age of its `as_of` was tested.

**Fix.** The agent keeps the newest stored `as_of`, also in a file, and uses no book that is over a minute before it. That minute is for bookings that store their own `now()` and commit in another order.
With a control row for each loan, or totals at snapshots only, the newest `as_of` is that of the last snapshot. An agent that never read the later export cannot know of it.

**Test.** `hidden_debt::followed_book_does_not_return_to_an_earlier_export`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** At most one synced write a minute. After a restore, or a long transaction that stores its start, the bank is missing until it stores a later `as_of`.
