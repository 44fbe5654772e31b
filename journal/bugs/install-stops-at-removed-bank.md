# CLIENT19: `install` stops at a removed bank's directory

**Found by** an independent model tester.

**Symptom.** The command says that the bundle lists other keys, and skips all later directories, which keep the former revision.

**Cause.** It returns at the first error, and reports an absent process as one with other keys.

**Fix.** `install` tries every directory, prints each failure, and exits with 1 at the end. A process that the topology lacks has an error of its own.

**Test.** `install_continues_after_the_directory_of_a_removed_bank` in `crates/bulwark/tests/cluster/commands.rs`.

**Cost.** None.
