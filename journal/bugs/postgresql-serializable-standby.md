# A serializable default barred every standby

SOURCE24, found by an independent model tester.

**How it showed.** With `default_transaction_isolation = serializable`, each health check of a standby failed with SQLSTATE 0A000.

**Cause.** Some statements ran outside a transaction block, and so with the role's defaults.

**Fix.** Every transaction states its isolation level. For the same reason it sets `idle_in_transaction_session_timeout`, and a snapshot lifts `transaction_timeout`.

**Test.** `snapshots::serializable_default_does_not_bar_a_standby`, `connections::timeouts_of_the_role_end_no_snapshot`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** One more round trip in a snapshot.
