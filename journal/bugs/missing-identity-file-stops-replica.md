# A replica without its identity file exited at every start

LEDGER18. Found by an independent model tester.

**Symptom.** Without `raft/epoch.v1`, a replica called its data another cluster's. With a corrupt one, it rebuilt itself.

**Cause.** Every log without an identity was taken for that of a release up to 1ae7cd0. In an adopted cluster it was even accepted as epoch 0, whatever its epoch.

**Fix.** A log with the rules of version 6 or later was written after an identity, so the file's absence is damage. The replica sets its files aside, and a backup refuses them.

**Test.** `a_replica_that_has_lost_its_identity_file_rebuilds_itself`. It was not run without the fix.

**Cost.** None.
