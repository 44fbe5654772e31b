# DEPLOY15: restored founders refused a second recovery from the same copy

**Found by** an independent model tester.

**Symptom.** A founder was lost before the new epoch had served. The others had restored the copy, and refused to consent to it again, since their logs were "longer".

**Cause.** The comparison counted the entry that `restore` appends, which has the new epoch.

**Fix.** A log that ends with that entry counts as the copy that it was restored from. An older copy is still refused, since this replica has the newer one.

**Test.** `each_consent_permits_one_restore_in_its_own_directory`. Seen to fail on 28eb9ef9.

**Cost.** None.
