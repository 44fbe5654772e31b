# The upgrade's last step added no `key-history.json`

**Found by** an independent model tester.

**Symptom.** After the changelog's step 5, a repeated `bulwark install`, no process had the file.

**Cause.** `install` copies the authority's newest revision, and one that b509b2b wrote has no such file.

**Fix.** The step now runs `bulwark authority renew` first.

**Test.** None in the repository. The tester ran the new sequence on an upgraded deployment.
