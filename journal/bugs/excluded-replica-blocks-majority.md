# Three running replicas serve nothing if one was excluded (HANG10, partly open)

Found by an independent model tester.

**Symptom.** A follower was paused until its exclusion. It resumed and reported ready, two others were killed, and the shard stopped. It also stops if the two are
killed before the follower resumes.

**Cause.** A readmission needs two commits by three of the other four. Readiness was a stored flag that ignored both the exclusion and the leader's log, so a replica that
[needed a snapshot](pruned-snapshot-blocks-catch-up.md) reported ready too (LOSS21).

**Fixed.** A follower is ready only if a probe that it sent in the last 1.4 s shows that the leader counts it, and has no entry that it lacks. An exclusion takes
1.5 s of silence. Heartbeats were no evidence, since they wait in the socket during a pause. `/readyz` names the cause, and its value expires unless the replica renews it.
So an operator who waits for `/readyz` cannot cause the outage.

**Open.** Two failures during an exclusion still stop the shard until one of the two returns, or a recovery is forced. The proposed rule, that a leader which still has
its ballot counts the excluded replica E, was examined on paper and loses writes. Let L lead, and let A, B and C be the others:

1. L, A and E commit a write while B and C are down. Their logs end with E's full exclusion.
2. L and A restart on disks from before the write, which is within the two damaged replicas that are tolerated. E is absent.
3. L, A, B and C recover by rule 3, since their longest log fully excludes E. The write is lost.

Those four cannot tell this from a run in which E never returned, where they must recover without it. So no rule gives both properties, unless the disk of B or C records the readmission.

**Tests.** `acknowledgement_of_an_excluded_replica` runs those three steps, and `tests/mutations/count-excluded-replica.patch` is the proposed rule, which must fail it.
The fixed part has `two_replicas_may_stop_once_a_returning_one_reports_no_lag` and `a_follower_reports_lag_only_while_it_lacks_entries`.
`an_excluded_replica_completes_a_majority` shows the open part, and is expected to fail.

**Cost.** A returning replica is ready a probe later.

**Review of KH1 and KH2**, by a model that had not written the rules. Both follow from tolerating two rolled-back disks. Four replicas that restart without the fifth cannot exclude that it and two of them held a write, unless it was excluded. So either KH2 waits for it, or KH1 does not count it.
A running leader could count E for as long as its memory lasts, but a crash ends that without notice. The founders' case is the same: two of three disks could have been rolled back. Neither holds for a replica that still runs, so [a hung disk no longer causes an exclusion](hung-disk-is-never-excluded.md).
