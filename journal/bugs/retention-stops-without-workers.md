# While no group ran, retention and the deletion of inputs stopped

**Found by** an independent model tester.

**Symptom.** With all workers of a shard down, a delivered job and its sealed inputs were still there 17 s after their retention and deadline.

**Cause.** Both follow the time of the newest log entry, which only the groups' reports advanced in an idle shard.

**Fix.** The leader commits an entry before each pass of retention, also without `retention_seconds`.

**Test.** `retention_ends_while_no_group_reports` in `crates/ledger/tests/shard/outbox.rs`.

**Cost.** One log entry every 5 s.
