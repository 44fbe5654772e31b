# A rolled-back authority readmitted a replaced process

**Found by** an independent model tester.

**Symptom.** The authority's directory lost a `replace`, and then ran `renew` twice. `install` accepted the second bundle, the replaced agent read verdicts again, and `resync` refused to run.

**Cause.** Forks are found by the records' digests, and signing is deterministic. A command that changes only the topology left the record as it was, so both branches had the same records.

**Fix.** Each record has the digest of its topology's file.

**Test.** `rollback_of_a_change_of_the_topology_alone_is_refused_until_the_authority_resyncs` fails without the fix. The tester's script passes with and without `--resync`.

**Cost.** 90 bytes in a record. A fork whose two branches 28eb9ef9 has both published still shows only in the next revision.
