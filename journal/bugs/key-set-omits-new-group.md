# An agent's key set omitted a new group

**Found by** an independent model tester.

**Symptom.** An agent without the revision that added a group returned that group's receipts, and a key set that did not verify them.

**Cause.** Its cache of the keys never expired once it covered the groups of its own topology.

**Fix.** The cache must also cover the groups in the shard's newest directory.

**Test.** `an_agent_without_the_revision_publishes_the_key_of_a_new_group` in `crates/bulwark/tests/cluster/membership.rs`.

**Cost.** None.
