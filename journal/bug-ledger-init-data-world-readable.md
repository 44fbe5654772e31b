# LEAK16: `ledger init` leaves a replica's data readable by every local user

**Found by** an independent model tester.

**Symptom.** Under a umask of 022, `data/` has mode 0755 and the log 0644.

**Cause.** `initialize` creates the directory with the default mode, and `node` restricts only a directory that it creates itself.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `ledger_init_creates_a_private_data_directory` in `crates/bulwark/tests/cluster/known_bugs/commands.rs` is expected to fail.
