# LEAK7: a new group registered another group's key

**Found by** an independent model tester.

**Symptom.** Member 0 of a new group started on the data directory of a drained group's member 0. The ledger registered the drained group's key for
the new one, which never became ready.

**Cause.** The key file does not name its group, and member 0 registered any key in it.

**Fix.** `data/registration.v1` (see [RESULT2](bug-restore-changes-group-key.md)) names the worker and its sealing key, which also differs between
clusters. A worker refuses to start on another's directory. For a directory of an earlier release, which lacks the file, the leader refuses a key
that another group of the shard has.

**Tests.** `only_its_writer_loads_the_registered_key` in `crates/worker/src/runtime/registration_file.rs`, and
`a_group_cannot_register_the_key_of_another` in `crates/ledger/tests/shard/requests.rs`.

**Cost.** A replacement worker must start with an empty data directory, as the runbook already said. A directory that only an earlier release has
used is not recognized in another shard or cluster.

`key_share_of_an_earlier_release_is_refused_in_another_cluster` shows that, and is expected to fail.
