# KS7: a stored request opens to a root secret that is stolen later

**Found by** a model's review.

**Symptom.** The log and its backups keep each job's encrypted request. The submitter's root secret keeps every former version, so its thief reads past borrowers and applications.

**Rejected designs.** These were worked through, and not built:

- A key in the agent's memory alone fails P1: after a restart of everything, a live job is collected again from this ciphertext.
- A key on disk that is erased after the longest timeout must be shared by the siblings, and a bank that has lost its disk would lose its live jobs. It is a new secret to store and exchange.
- A rotation that drops the former version makes the bank's retained verdicts unreadable, since their keys derive from it too.

**Failed attempt.** Commit a8081fa4 gave each new version of the root secret a second, independent key for its stored requests, and erased it two rotations later. The ciphertext then stayed closed, and the verdicts' keys were unchanged.
But its test still found the borrower among a million guesses, in about a second. The header beside the ciphertext has `borrower_commitment`, whose salt derives from `request_key`. Every document of a retained job has that key, so no rotation can erase it.
The attempt also changed the secret's file, and left the jobs of a bank's first version readable. It was reverted, since it hides at most the amounts. A fix must give up `request_key` in the documents of old jobs, which the API promises.

**Test.** `root_secret_that_is_stolen_after_two_rotations_opens_no_earlier_request` is expected to fail.
