# A lagging standby displaced a newer snapshot

SOURCE21, found by an independent model tester.

**How it showed.** A preferred standby returned and could not catch up. Its older book replaced the primary's, and the ledger refused it for as long as it was under `max_age_seconds`.

**Cause.** The first valid book was used, whatever the `as_of` of the one in use.

**Fix.** A standby or a copy is skipped if its book is older than the one in use, or no newer once the ledger has refused that. Its replay time usually shows this before the copy.

**Test.** `snapshots::lagging_standby_displaces_no_newer_book`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** After a snapshot of the primary with `now()`, the standby is used again only once it has replayed a later commit.
