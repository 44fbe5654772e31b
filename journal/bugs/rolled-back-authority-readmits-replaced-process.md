# A rolled-back authority readmitted a replaced process

**Found by** an independent model tester.

**Symptom.** The authority's directory lost a `replace`, and then ran `renew` twice. `install` accepted the second bundle, the replaced agent read verdicts again, and `resync` refused to run.

**Cause.** Forks are found by the records' digests, and signing is deterministic. A command that changes only the topology left the record as it was, so both branches had the same records.

**Fix.** Each record has the digest of its topology's file.

**Test.** `rollback_of_a_change_of_the_topology_alone_is_refused_until_the_authority_resyncs` fails without the fix. The tester's script passes with and without `--resync`.

**Cost.** About 70 bytes in the record for each revision.

## The first fix stopped 28eb9ef9

The digest was a new member, and another model tester found that 28eb9ef9 refused every such record: at its processes if the authority was upgraded first, and at the authority after a downgrade.
It is now an element of `abandoned_records`, where it matches no record. The test is `published_record_has_only_the_members_of_release_28eb9ef9`, and both of the tester's scripts pass.

## A fork that 28eb9ef9 has published

Its two branches have equal records. `resync` now compares the topologies too, and the refusal of `install` names it: `resync_repairs_a_fork_of_release_28eb9ef9`.

**Open.** If the authority publishes another revision instead, that installs. Nothing signed tells the branches apart. `install` could require the installed topology's digest in the record,
but 28eb9ef9 kept none, so that would refuse every operator who has skipped its last revision. `successor_of_a_fork_of_release_28eb9ef9_is_refused` is expected to fail.
