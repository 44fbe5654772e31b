# LEAK7: a new group registered another group's key

**Found by** an independent model tester.

**Symptom.** Member 0 of a new group started on the data directory of a drained group's member 0. The ledger registered the drained group's key for
the new one, which never became ready.

**Cause.** The key file does not name its group, and member 0 registered any key in it.

**Fix.** `data/registration.v1` (see [RESULT2](restore-changes-group-key.md)) names the worker and its sealing key, which also differs between
clusters. A worker refuses to start on another's directory. For a directory of an earlier release, which lacks the file, the leader refuses a key
that another group of the shard has.

Such a directory from another shard or cluster is recognized by its seed tables, which only their writer's root secret decrypts. Without that proof,
member 0 registers no stored key, and the group generates one. It fetches no seeds until then, since its next start would take them for the proof.

**Rejected.** Asking the peers whether they hold the key: all five directories can be foreign.

**Tests.** `only_its_writer_loads_the_registered_key` in `crates/worker/src/runtime/registration_file.rs`,
`a_group_cannot_register_the_key_of_another` in `crates/ledger/tests/shard/requests.rs`, and `crates/worker/tests/foreign_files.rs`.

**Cost.** A replacement worker must start with an empty data directory, as the runbook already said. A group gets a new key if the ledger has lost its
registration, no member has run this release with it, and member 0 has also lost its seed tables.
