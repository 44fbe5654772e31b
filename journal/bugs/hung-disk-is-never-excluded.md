# A replica with a hung disk was never excluded

STALL4. Found by an independent model tester.

**Symptom.** One follower's fsyncs blocked. After two others restarted, four healthy replicas served nothing.

**Cause.** The leader counted a replica as present while it answered probes. That replica refused the probes of new boots, since it could not store their incarnations.

**Fix.** Each message says whether the sender's log write has exceeded the disk timeout of 2 s, after which it already refused entries. Such a peer is absent, and the usual exclusion follows:
only if it is the only absent one, and after a commit without it. The end of the write makes it present, so a slow disk that completes its writes keeps its vote.
The leader does not judge by the matched index, since a follower in a long snapshot transfer acknowledges nothing, and an exclusion would end its transfer.

**Tests.** `a_replica_with_a_hung_disk_is_excluded_and_four_resume_without_it`, `a_replica_with_a_slow_disk_is_not_excluded`. The first failed without the fix.

**Cost.** One byte in each peer message. The exclusion comes 3.5 s after the write began; two restarts before that still wait for the disk.

A second independent model tester showed a further cost. A stall of over 3.5 s now excludes a replica, so if two others crash before its readmission, the shard [waits for one of them](excluded-replica-blocks-majority.md). 28eb9ef9 served in that case.
The fix stays: it replaces an outage after one hung disk and two planned restarts with one that needs three overlapping faults.
