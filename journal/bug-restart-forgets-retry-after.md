# A restart of a bank's agents ended a `Retry-After` pause

**Found by** an independent model tester, as a lead.

**Symptom.** After an endpoint's 429 with `Retry-After`, or its 410, a restarted agent sent the callback again at once.

**Cause.** The agents held the end of the pause only in memory.

**Fix.** Each agent saves it in `callback-pause.json`, with a hash of `callback_url`, so that a restart with another URL still ends it.
A stopping holder also sends the rest of the pause to its siblings: another model tester found that one which had been stopped ignored it.

**Test.** `pause_outlasts_a_restart_of_the_agent_and_reaches_a_returning_sibling` in `crates/bulwark/tests/cluster/callbacks.rs`.

**Cost.** One synced write for each pause. Across a restart, the pause follows the wall clock. A sibling that missed the pause still ends it if the holder crashes.
