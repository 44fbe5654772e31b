# DEPLOY1: a repeated upgrade omitted a bank that had joined between

**Found by** an independent model tester.

**Symptom.** After an upgrade was taken back, 1ae7cd0 added a bank. The second `adopt` exited with 0, and that bank's debtors were approved.

**Cause.** `adopt` continued any record that it found, although the topology had moved past it.

**Fix.** No revision is built on a record that is older than its topology. That covers `adopt`, every other authority command and `up`. The error says to delete the record and adopt again. Doing that automatically would replace the cluster's ID if only the record had been restored from an old copy.

**Test.** `record_from_before_the_topologys_revision_is_never_continued`.
