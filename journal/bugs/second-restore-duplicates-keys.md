# Restoring a newer backup after an older one gives a key two jobs

**Found by** an independent model tester. It is open.

**How it showed.** Shard 0 was restored from an old backup, and a bank retried its 20 lost keys, about half of which went to shard 1. Shard 0 was then restored
from a newer backup. The 20 keys had 28 to 31 charged jobs.

**Cause.** A shard forwards a key on the premise that it will never have its job. The second restore brings that job back.

**Why it is not fixed.** Both jobs were acknowledged, and both results delivered. To remove the target's loses a job of an intact shard, and to remove the source's
loses a job of the backup. To refuse the newer backup loses all of its jobs. No change was attempted.

**Test.** `a_second_restore_gives_no_key_a_second_fee` in `crates/ledger/tests/shard/recovery.rs` is expected to fail.

**After 1ae7cd0.** `declared-recovery.md` settles what this entry left open, and `test-successors-recovery.md` names the tests.
