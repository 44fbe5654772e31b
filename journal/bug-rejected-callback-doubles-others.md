# CLIENT16: one rejected callback makes both agents deliver the later ones

**Found by** an independent model tester.

**Symptom.** While the endpoint answered 400 to one job, all 15 later callbacks arrived twice.

**Cause.** Retries of one callback count as failures of the agent's path, so both agents consider themselves unable, and both deliver.

**Fix.** An agent that was already failing when it got the grant, and has failed again since, waits 1.5 s before it attempts a new callback. In that time the
last holder delivers it and takes the lease back. A failing holder also acknowledges its deliveries before it gives up the lease.

**Rejected.** If only distinct callbacks counted as failures, an agent with a wrong secret would keep a single pending callback from its sibling. If failing agents
took exclusive turns, each turn would attempt the whole backlog again.

**Test.** `two_agents_share_a_pause_and_a_rejected_callback_repeats_no_other` in `crates/bulwark/tests/cluster/callbacks.rs`.

**Cost.** If the last holder's path fails while a callback is being rejected, the next callback is 1.5 s late. An endpoint that needs over a second can still get a repeat.
