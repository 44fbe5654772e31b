# CLIENT16: one rejected callback makes both agents deliver the later ones

**Found by** an independent model tester.

**Symptom.** While the endpoint answered 400 to one job, all 15 later callbacks arrived twice.

**Cause.** Retries of one callback count as failures of the agent's path, so both agents consider themselves unable, and both deliver.

**Fix.** While every agent fails, the leader still names one as the holder, and the others as its fallbacks. A fallback waits 1.5 s after it has read a callback, and reads
it again. By then the holder has acknowledged it, or has made its lease exclusive. A failing holder acknowledges its deliveries before it shares the lease.

**Failed attempt.** At first an agent judged by its own failure count whether it was the fallback. One repeat reset that count at both agents, so they kept repeating. With
many rejected callbacks, the holder also failed again before its next renewal, and the fallback delivered the page that it had read. The test repeated its round until
one passed, which hid both until CI failed. It now runs once: of ten callbacks, eight to ten repeated in each of four runs, and with the fix four of four runs pass.

**Rejected.** If only distinct callbacks counted as failures, an agent with a wrong secret would keep a single pending callback from its sibling. If failing agents
took exclusive turns, each turn would attempt the whole backlog again.

**Test.** `two_agents_share_a_pause_and_a_rejected_callback_repeats_no_other` in `crates/bulwark/tests/cluster/callbacks.rs`, and `exactly_one_of_two_failing_agents_is_the_holder`.

**Cost.** One response of wire version 5. If the holder's path fails while a callback is being rejected, the next callback is 1.5 s late. An endpoint that needs over a second can still get a repeat.

**Rejected later (KO3).** A failing holder could keep the lease exclusive during each first attempt. One whose path hangs always has such an attempt under steady traffic, so its sibling would never take over.
`slow_callback_beside_a_rejected_one_does_not_repeat` is expected to fail.
