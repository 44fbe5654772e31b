# CLIENT19: `install` stops at a removed bank's directory

**Found by** an independent model tester.

**Symptom.** The command says that the bundle lists other keys, and skips all later directories, which keep the former revision.

**Cause.** It returns at the first error, and reports an absent process as one with other keys.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `install_continues_after_the_directory_of_a_removed_bank` in `crates/bulwark/tests/cluster/known_bugs/commands.rs` is expected to fail.
