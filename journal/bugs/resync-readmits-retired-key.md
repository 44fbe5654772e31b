# DEPLOY6: after `resync`, a retired key was accepted again

**Found by** an independent model tester.

**Symptom.** A replaced agent's old request put its key back, and it read its successor's verdicts.

**Cause.** The list of retired keys was only in the authority's directory, and was rolled back with it.

**Fix.** The list is part of the bundle, and each revision takes the union of all copies that it has.

**Test.** `resync_learns_the_keys_that_the_lost_revisions_have_retired`.

**Cost.** A bundle that 28eb9ef9 published has no list, so a `resync` onto one still misses its retirements.
