# CLIENT14: `bulwark verify` failed an empty export, and aborted under a closed pipe

**Found by** an independent model tester.

**Symptom.** The export of a period without jobs exited 1, as did one whose only job had expired. Piping the output into `head` caused a panic.

**Cause.** Only a file of two or more documents counted as an export, and `println!` panics on a write error.

**Fix.** A file named `*.jsonl` is an export whatever its length. Any other empty file still fails, since a failed download of one job must not
verify. A write error is reported as an error.

**Test.** `a_check_is_submitted_read_and_verified_from_the_shell` in `crates/bulwark/tests/cluster/shell.rs`.

**Cost.** None.
