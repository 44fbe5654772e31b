# A day's deleted holds stalled the shard at midnight

CLAIM23, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** 165,000 deletions took 1.3 s in one log entry, and caused an election.

**Cause.** Their expiry is rounded up to midnight, and one entry removed all that had expired.

**Fix.** From version 7, an entry removes at most 512.

**Test.** `one_log_entry_deletes_a_bounded_number_of_expired_entries`.

**Cost.** Expired entries use their space for a few more log entries.
