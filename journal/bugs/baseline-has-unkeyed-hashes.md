# The baseline had unkeyed hashes of borrowers (BUDGET5)

**Found by** an independent model tester.

**Symptom.** `data/book-baseline.json` alone identified 260 of 300 customers. The staging report had the same sketch.

**Cause.** The MinHash sketch stored 18 bits of an unkeyed hash for each of up to 1,024 borrowers. One byte was thought too little, but the bucket's index is part of the hash.

**Fix.** A stored sketch has its buckets permuted and each byte rotated under a key from the root secret. That is a function of the former sketch, so the agent converts a stored one at its start, and no comparison is lost.
Keying each ID's hash would have needed a confirmation of every bank's first book after the upgrade. My first version hashed each byte, whose collisions made the estimate depend on the key.

**Cost.** Format version 3. `book check --config` reads the root secret once the agent has run. A book that changes together with a replaced root secret needs a confirmation.
The digests of whole books stay unkeyed: they test only a guess of every row with its amounts.

**Test.** `stored_sketches_depend_on_the_root_secret`. `baseline_and_history_of_1ae7cd0_still_apply` covers the comparison after the conversion. I saw the new test fail with the fix disabled.
