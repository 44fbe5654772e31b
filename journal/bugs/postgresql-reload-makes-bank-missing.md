# A reload makes a PostgreSQL bank missing

KH17, a known limit. It is open.

**How it shows.** After an event that the change log does not name, the bank is missing until it has a new snapshot: 15 to 17 s for 20 million loans.

**Cause.** The agent does not know which loans the event has changed, and every commit before a check must count in it.

**Attempts.**

| Option | Result |
|---|---|
| Answer from the former book during the snapshot | Not built: it approves the debtors of the new rows, as `reloads::change_without_a_trigger_counts_at_once` would show. |
| Query the checked borrower meanwhile | Not built: the server would learn who is checked, and no control record shows that one borrower's rows are whole. |
| Follow a bulk update through the change log, without its limit of 100,000 rows | Slower. `read_changes` took 1.9 to 3.0 s for 99,000 changed loans by either of two strategies, while a whole snapshot of 1,000,000 took 1.3 to 2.8 s. Those are three runs on version 15, with a development build on four shared cores. Checks wait for that read too. |
| A faster snapshot | [Four variants](../postgresql-mirror.md#on-hosts-without-other-work) gained little, or multiplied the server's work. |

**Test.** `reloads::bank_contributes_during_a_reload` is the expected failure. It holds a snapshot at a lock, so it measures no time.
