# LEAK27: a bank's first root secret stays useful to its thief

**Found by** a model's review of the code.

**Symptom.** After a rotation, the first secret still matches a guessed key or reference to a later job, and a borrower to an audit log.

**Cause.** Job IDs and those digests always derive from the first secret, so that keys, searches and budgets survive a rotation.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `retired_first_secret_derives_no_digest_of_a_later_job` in `crates/protocol/tests/root_secret.rs` is expected to fail.
