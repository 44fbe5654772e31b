# A restart of a bank's agents ended a `Retry-After` pause

**Found by** an independent model tester, as a lead.

**Symptom.** After an endpoint's 429 with `Retry-After`, or its 410, a restarted agent sent the callback again at once.

**Cause.** The agents held the end of the pause only in memory.

**Fix.** Each agent saves it in `callback-pause.json`, with a hash of `callback_url`, so that a restart with another URL still ends it.

**Test.** `pause_outlasts_a_restart_of_the_agent` in `crates/bulwark/tests/cluster/callbacks.rs`.

**Cost.** One synced write for each pause. Across a restart, the pause follows the wall clock.

**What remains.** A sibling that was stopped when the endpoint asked for the pause ignores it, as another model tester found.
`pause_reaches_a_sibling_that_was_stopped` is expected to fail. 1a789d0 had a stopping holder send the rest of the pause. It was undone: a hold names no URL,
so a rolling restart with a new `callback_url` delayed that endpoint's callbacks by up to 5 minutes, which is worse than one early request.
