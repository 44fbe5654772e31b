# KS7: a stored request opens to a root secret that is stolen later

**Found by** a model's review.

**Symptom.** The log and its backups keep each job's encrypted request. The submitter's root secret keeps every former version, so its thief reads past borrowers and applications.

**Not fixed.** These were worked through, and not built:

- A key in the agent's memory alone fails P1: after a restart of everything, a live job is collected again from this ciphertext.
- A key on disk that is erased after the longest timeout must be shared by the siblings, and a bank that has lost its disk would lose its live jobs. It is a new secret to store and exchange.
- A rotation that drops the former version makes the bank's retained verdicts unreadable, since their keys derive from it too.

**Test.** `root_secret_that_is_stolen_after_two_rotations_opens_no_earlier_request` is expected to fail.
