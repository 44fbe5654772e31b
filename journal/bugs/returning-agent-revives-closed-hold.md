# An agent that returned after nine days revived a deleted hold

CLAIM15, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** Its file had the funding, and every copy of the deletion had expired.

**Cause.** A closure was kept for a week, whoever lacked it. A shard that was down for as long had the same effect.

**Fix.** The week starts once every shard and every sibling's file has the closure.

**Test.** `closure_is_stored_until_a_week_after_every_agent_and_shard_has_it`.

**A backup that is over a week old** still brought its fundings back. An agent now keeps the ID of each closure that it removes, and closes such a claim again. Test: `backup_of_any_age_revives_no_removed_hold`, which fails without that.

**The IDs were lost with the file.** That was thought to have no fix, since the backup's funding equals one whose loan is still to be booked. An independent model review found the difference: an agent that has joined before the recovery
would have read such a funding. A recovered table now says where it has left the former history. A funding from before that point, which the agent has read past and lacks, is closed.
A rule by time alone was rejected, since a step of the clocks could have closed a live funding. Tests: `backup_of_any_age_revives_no_removed_hold_after_the_loss_of_the_file`, which was an expected failure, and
`backup_of_any_age_returns_a_funding_that_a_stopped_agent_has_missed`.

**Open.** If every file is lost together with the shard, the backup's funding is all that exists, and must count. So must one from before two recoveries, if no file has its closure.

**Cost.** A second write for each closure, and closures accumulate while an agent is down. The file keeps about 26 bytes for each funded claim for good.
