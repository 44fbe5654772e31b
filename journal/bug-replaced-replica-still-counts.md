# LOSS8: a replaced replica counted beside its replacement

**Found by** an independent model tester.

**Symptom.** A hung replica was replaced and later resumed. A leader without the revision committed with it and one other replica. The replacement and the remaining
two then elected without those entries, and three charged jobs read as 404.

**Cause.** Quorums count indexes, and each replica mapped an index to a process by its own topology file.

**Fix.** Each message carries the newest membership that its sender knows. A replica refuses a sender that may still count a replaced key, and adopts a newer
membership from any message. A leader ends a ballot that the replaced process has answered. `docs/replication.md` has the argument.

**Rejected.** Comparing revision numbers: every unrelated revision would split the shard. Refusing without adopting: with two of four replicas on each revision, the
older two can have the longer logs, and nobody wins.

**Tests.** `a_replaced_replica_completes_no_majority` and `a_leader_discards_the_acknowledgement_of_a_replaced_replica` in the replication simulator.

**Cost.** About 45 bytes in each peer message, and usually one election for each replacement. A b509b2b replica sends no membership, so the protection starts when all five are upgraded.

**Open: two machines with one key.** A copy of a running replica, started without `replace`, gives one index two votes, and both sides of a partition can commit.
`two_processes_with_one_key_complete_no_two_majorities` shows that, and is expected to fail. Refusing every boot but the last one that probed was examined on paper, and
not built. A peer that restarts forgets the order and takes the former process for a new boot, and a leader that the copy never polled still counts the former one.
An order that survives both needs a number from outside the replicas, which is the revision that `replace` issues.
