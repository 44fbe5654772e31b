# A bank's other agent ignored a 410 or `Retry-After` pause

**Found by** a model's review of the callbacks.

**Symptom.** When the lease moved during a pause, the other agent called the endpoint at once.

**Cause.** The pause was in one agent's memory.

**Fix.** The agent sends the pause to its siblings. One that is down or cut off then learns it from the endpoint's next answer.

**Test.** `two_agents_share_a_pause_and_a_rejected_callback_repeats_no_other` in `crates/bulwark/tests/cluster/callbacks.rs`.

**Cost.** One request of wire version 5. If only one agent's URL answers 410, its sibling waits too, for up to three pauses in each shard.
