# RESULT16: a non-ASCII idempotency key got two jobs, or none in a lookup

**Found by** an independent model tester.

**Symptom.** The key `prêt-1` got one job and fee when quoted, and another when not. Sent as a Latin-1 header, its job could not be looked up.

**Cause.** Unquoting gave up on bytes outside printable ASCII. The header was read as bytes, and the query parameter as text with replacement
characters.

**Fix.** Both are read as bytes, unquoted, and converted from Latin-1 if they are not UTF-8. The spellings under which an earlier release could have
saved the job are looked up first. The length limit ignores the quotes, and a `reference` parameter that is not UTF-8 gets 400.

**Test.** `every_spelling_of_a_non_ascii_key_names_one_job` in `crates/bulwark/tests/cluster/idempotency.rs`.

**Cost.** A key with Latin-1 characters takes one more ledger read. While a bank has agents of both releases, a quoted or Latin-1 key of that kind
names different jobs at the two.
