# A restart of a bank's agents ended a `Retry-After` pause

**Found by** an independent model tester, as a lead.

**Symptom.** After an endpoint's 429 with `Retry-After`, or its 410, a restarted agent sent the callback again at once.

**Cause.** The agents held the end of the pause only in memory.

**Fix.** Each agent saves it in `callback-pause.json`, with a hash of `callback_url`, so that a restart with another URL still ends it.

**Test.** `pause_outlasts_a_restart_of_the_agent` in `crates/bulwark/tests/cluster/callbacks.rs`.

**Cost.** One synced write for each pause. Across a restart, the pause follows the wall clock.

## A sibling that was stopped (KO2)

It ignored the pause, as another model tester found.

**Failed attempt.** 1a789d0 had a stopping holder send the rest of the pause. A hold names no URL, so a rolling restart with a new `callback_url` delayed that endpoint's callbacks by up to 5 minutes.

**Fix.** Each claim of the callback lease has the rest of the pause and a hash of the URL. Until the pause ends, the leader grants the lease to no starting agent with that URL that lacks it.

**Tests.** `pause_reaches_a_sibling_that_was_stopped`, which was an expected failure. Its pause is now 15 s, since it could not have waited for 300 s. `pause_delays_only_an_agent_with_the_same_url`.

**Cost.** Up to 15 bytes in each claim. The pause is in the leader's memory, so a new leader knows it only from a running agent.

## A pause of the former URL

Another model tester changed `callback_url` at one agent after the other. The former endpoint's 410 reached the restarted agent as a hold without a URL, which it saved and reported as the new endpoint's pause.
A pause now names its URL, and an agent with another one ignores it. So siblings that reach one endpoint by two URLs no longer share a pause.

**Test.** `pause_applies_only_to_the_url_that_has_asked_for_it`, which was not run without the fix.
