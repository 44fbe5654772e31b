# An agent that returned after nine days revived a deleted hold

CLAIM15, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** Its file had the funding, and every copy of the deletion had expired.

**Cause.** A closure was kept for a week, whoever lacked it. A shard that was down for as long had the same effect.

**Fix.** The week starts once every shard and every sibling's file has the closure.

**Test.** `closure_is_stored_until_a_week_after_every_agent_and_shard_has_it`.

**A backup that is over a week old** still brought its fundings back. An agent now keeps the ID of each closure that it removes, and closes such a claim again. Test: `backup_of_any_age_revives_no_removed_hold`, which fails without that.

**Open.** If every file since the closure is lost too, the backup's funding is all that exists, and equals one whose loan is still to be booked. That must count.

**Cost.** A second write for each closure, and closures accumulate while an agent is down. The file keeps about 26 bytes for each funded claim for good.
