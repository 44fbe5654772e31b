# A bank's removal during an upgrade stopped processes of the earlier release

**Bug.** A regression from the fixes of RESULT3, LEAK9 and LEAK14 and for a lost root secret, found by an independent model tester. No release has it.

**How it showed.** After `authority remove`, b509b2b's `install` refused the revision with `unknown field`. Installed by this release, it was
ignored by running processes of b509b2b, which then could not restart. An upgraded agent answered 8 of 8 checks with 503.

**Cause.** The topology file had gained `removed_banks`, `revoked_keys` and `secret_lost_at`, which stay in every later revision.

**Fix.** They are in `key-history.json`, which is written before the topology and read with it. `install` can add it to the revision in use.

**Test.** `the_topology_file_gains_no_member_that_the_previous_release_refuses`.

**Cost.** A second file and fingerprint. A process whose revision b509b2b installed lacks the history until its next `install`.
