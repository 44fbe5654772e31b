# LEAK27: a bank's first root secret stays useful to its thief

**Found by** a model's review of the code.

**Symptom.** After a rotation, the first secret still matches a guessed key or reference to a later job, and a borrower to an audit log.

**Cause.** Job IDs and those digests always derive from the first secret, so that keys, searches and budgets survive a rotation.

**Not fixed.** Deriving them from the newest secret was worked through, and not built:

- A retry must find a job from before the rotation, and an agent cannot tell a retry from a new key. So every submission would still send the ledger its ID
  under the first secret. Two agents that switch at different times would also save one key under two IDs, in two shards.
- A search must likewise send the digest of every secret, which links the new digest to the old one for a replica.
- Budgets and audit lines have only digests, so they cannot be converted. Each lookup would need every secret's digest, and the budget store a new format.

**Test.** `retired_first_secret_derives_no_digest_of_a_later_job` in `crates/protocol/tests/root_secret.rs` is expected to fail.
