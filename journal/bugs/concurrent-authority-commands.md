# CLIENT11: of two concurrent `authority` commands, one change is lost

**Found by** an independent model tester.

**Symptom.** Two `authority remove` commands both exited with 0, and one bank was still a member, in 5 to 9 of 10 pairs.

**Cause.** `revise_topology` reads, changes and writes the topology without a lock.

**Fix.** Each command holds a lock on the bundle's directory from its first read of the topology until it has printed the fingerprint.

**Test.** `concurrent_authority_commands_lose_no_revision` in `crates/bulwark/tests/cluster/commands.rs`.

**Cost.** None.
