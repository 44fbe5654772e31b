# Full ledger links expire admitted checks

**Open, and a regression of batches.** `test_admitted_jobs_meet_the_default_timeout_on_full_ledger_links` limits every replica to 5 Mbit/s and requires 99% of the admitted checks on time (P8).
[Earlier attempts](../admission-scheduler.md) took the late or expired share from 11 to 21% down to 0 to 4%.

A timeline of each batch showed 0.7 to 1.2 s from a batch to its callbacks, which fits. The late checks come from changes of the leader.

**Three causes are fixed.** The leader looks slow on a full link, and hands over after about 1.3 s in every run:

1. An agent that learned of the new leader dropped its calls to the former one, so their outcomes were unknown. A later refusal then became a 503. The desk repeated the check, and the new job was late by the first request's time: up to 4.6 s. A run had 18 to 66 such 503s.
2. A lease that the log refused during the handover, without appending it, also counted as unknown: about 10 more.
3. The new leader took the rows that arrived at once for an election's backlog, and the load for steady. It started rows with 1 s left, in bursts that took commits to 680 ms, and in one run caused an election.

**Fix.** The client keeps the former call, and a redirect settles its outcome. A lease that was not appended is such a redirect. The new leader measures the load by when the agents received the checks.
If that is 1.8 times the proven throughput, it starts with small windows, and while its commits have a queue a row needs 1.7 s. It leases no row with under 800 ms left.
Its suspended rows prove no throughput: in the simulator, its full link made the banks silent, their rows quadrupled the proven throughput, collections took 1.8 s, a job expired and the small bank lost 15.

**What remains.** In eight runs on four cores of a busy host, before the last two rules:

| Runs | Late or expired, of about 385 |
|---|---|
| Four with the handover alone | 0, 0, 0, 0 |
| Four in which the followers also elected another leader | 0, 2, 3, 18 |

With the first of them, seven of eight runs had none, and one had 7. The probable cause of those elections is that an entry shares the link with the frames for 20 banks, so a follower hears nothing for longer than its timeout. The calls at a deposed leader end in 503s again.
Untried: fewer frames at once, smaller entries while commits have a queue, or a connection of their own for heartbeats. On cores that other work saturated, 0 to 20% were late, as in [any starved host](starved-host-misses-deadlines.md).

**State.** The test is still marked as an expected failure at the 99% assertion alone.

**Tests.** It keeps its workload, seed and limits. The first cause has `a_redirect_after_the_move_to_the_next_leader_leaves_the_outcome_known`.

**Not changed.** The handover itself. A leader cannot know that the others' links are as slow, and it tries only once.
