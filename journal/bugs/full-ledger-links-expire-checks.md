# Full ledger links expire admitted checks

**KD4, a regression of batches, found by CI.** `test_admitted_jobs_meet_the_default_timeout_on_full_ledger_links` limits every replica to 5 Mbit/s and requires 99% of the admitted checks on time (P8).
[Earlier attempts](../admission-scheduler.md) took the late or expired share from 11 to 21% down to 0 to 4%.

A timeline of each batch showed 0.7 to 1.2 s from a batch to its callbacks, which fits. The late checks come from changes of the leader.

**Three causes are fixed.** The leader looks slow on a full link, and hands over after about 1.3 s in every run:

1. An agent that learned of the new leader dropped its calls to the former one, so their outcomes were unknown. A later refusal then became a 503. The desk repeated the check, and the new job was late by the first request's time: up to 4.6 s. A run had 18 to 66 such 503s.
2. A lease that the log refused during the handover, without appending it, also counted as unknown: about 10 more.
3. The new leader took the rows that arrived at once for an election's backlog, and the load for steady. It started rows with 1 s left, in bursts that took commits to 680 ms, and in one run caused an election.

**Fix.** The client keeps the former call, and a redirect settles its outcome. A lease that was not appended is such a redirect. The new leader measures the load by when the agents received the checks.
If that is 1.8 times the proven throughput, it starts with small windows, and while its commits have a queue a row needs 1.7 s. It leases no row with under 800 ms left.
Its suspended rows prove no throughput: in the simulator, its full link made the banks silent, their rows quadrupled the proven throughput, collections took 1.8 s, a job expired and the small bank lost 15.

That left up to 18 of about 385 checks late in runs in which the followers also elected another leader.

**The cause of both changes of leader.** The leader compared its queue with idle followers, and their timeouts ignored that queue. Now [their links are tested first, and the timeouts follow the queue](../consensus-full-links.md), which also has the cost.

| | Before | After |
|---|---|---|
| Processes: runs with a handover | 5 of 5 | 0 of 15 |
| Processes: late or expired, of about 380 | 0, 1, 1, 2, 6 | 0 in each, of 356 to 385 |
| Shard simulator, both `overload_of_*ledger_links_is_refused`: seeds with a change of leader | Not counted | 0 of 40, each |

**A later regression.** The rewritten scheduler missed the 99% in six of six runs on a busy host, with 1.3 to 4% late or expired. Its allowance for the groups' generation applied wherever the queue was, and doubled that on the link.
Commits took 400 ms, the leader handed over three times, and each new leader started rows with 450 ms left, since they had not waited in *its* queue.
That allowance now ends while there is a queue at the leader, a row's wait counts from its arrival at the agent, and batches are smaller while commits wait behind them.

Three of the next six runs still had late checks, two of them traced to a handover. The first commits of a cold link are slow too, so a queue of 300 ms could pass for none, and rows that left it together looked like growth.
The new leader had no delay yet, so it took each gap of 400 ms for a stall, learned no queue, and tripled its window. Now what commits wait beyond 100 ms is taken from the allowance, no growth counts while they wait,
and a new leader compares gaps with the latency that it has inherited. Six of six runs then had all of 388 to 403 checks on time, at a load average of 130.

**Open.** The test keeps its mark until it has passed twenty times in a row.

**Tests.** That one keeps its workload, seed and limits. `a_load_that_fills_any_replicas_link_changes_no_leader` failed without the test of the links, and also without the longer timeouts. `a_leader_with_a_full_link_is_replaced_although_one_follower_is_as_slow` has the other side.
The first cause above has `a_redirect_after_the_move_to_the_next_leader_leaves_the_outcome_known`.
