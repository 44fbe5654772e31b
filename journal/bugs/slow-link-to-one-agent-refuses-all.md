# A slow link between the leader and one agent refused every bank's checks

**Found by** the fault matrix's cell `agent.slow-link.leader`.

**Symptom.** With 32 kbit/s on that link, all checks got 429 for 6 s, until its connections timed out and a follower took over. In the sequencer's model, where the link survives, 78% got 429 for good.

**Cause.** The agent fell behind while it voted, which is [a queue](../slow-banks.md). The leader asked no follower for such an agent, since a second call would add to an overload.

**Fix.** Unless the agent is saturated, one call at a time also goes through a follower. If its vote is 250 ms faster than the last direct one, the queue is on the direct link: it counts as none, and each call takes both paths.

**Failed attempt.** Comparing the last latencies of both paths at any later time took a growing queue at the agent for one on the link, and left its bank out of 1,460 of 3,000 checks.
`agent_that_falls_behind_while_it_votes_is_never_missing_whatever_its_heartbeats_show` caught that. The comparison is now made when the relayed vote arrives.

**Test.** `queue_on_the_leaders_link_to_one_agent_is_bypassed_through_a_follower` failed without the fix. The cell now has 271 of 271 checks on time, instead of 241.

**Cost.** An agent with a queue of its own, and no sign of saturation, gets at most four more calls a second. That was not measured on separate machines.
