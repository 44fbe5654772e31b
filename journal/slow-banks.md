# One rule for a slow bank

**Problem.** A bank whose vote is late can be awaited, left out, or answered with 429. Leaving it out stops all approvals, and must not be in a submitter's power. A 429 is right only if less load would help.
The leader told the cases apart by a saturation flag, a timer's lateness, a tolerance from the peak of 16 heartbeats, and a threshold that fell with the job's remaining time. Both errors occurred:
[running banks were missing](bugs/running-banks-named-missing.md), and [a slow disk caused 429s](bugs/slow-disk-refuses-other-banks.md).

## The rule

A bank is left out only for a delay of the whole collection time that no load can cause. Rows that wait for such a delay hold no capacity. Any other delay is a queue, which keeps its rows' capacity, and ends in 429.

In a steady state, a link with 2.5 s of delay and a queue of 2.5 s deliver the same votes. But they start differently. A pause, a slow disk and a slow link each begin with a silence, and the agent is then
never further behind than that silence was long. An agent with a queue falls behind *while it votes*. So an agent's own delay is its longest silence, as far as its heartbeats confirm it, and what it is further behind is a queue.

**The first version trusted the heartbeats alone, and failed on separate machines.** With ten agents on a machine that had a third of its time, two runs had 382 and 3,617 incomplete verdicts, where 28eb9ef9 had none.
The heartbeats can wait for the same CPU as the calls, and the agents did not report saturation. So the queue counted as the agent's own delay, its rows held no capacity, and it grew to 2 s.
It had passed every test with a paused agent. With two agents at the lowest priority beside two busy loops, that version had 362 incomplete verdicts and 387 refusals in 2,251 checks, and the present one neither.
`agent_that_falls_behind_while_it_votes_is_never_missing_whatever_its_heartbeats_show` has that case.

The second version still had 5 and 170 incomplete verdicts there. Single agents sent no vote for up to 1.2 s in the first of those runs, while their calls waited before the agent had read them.
So an overloaded shard now leaves out a connected bank only for a delay of 4 s, and one prompt heartbeat ends the excuse of a silence. The price is that a bank's pause costs an overloaded shard 429s instead of incomplete verdicts for 2 s longer.

**What remains.** An agent with 0.5% of a core completed half of 200 checks/s, and the others got 429. Before this rule, it completed 98% in one run: its rows filled the windows, so it got few and large batches.
While rows are suspended, each batch has about one row.

| Option | Result |
|---|---|
| A bank that answers any call is never missing | Not built. A link with 2.5 s of delay would give every check 429. |
| A late bank is missing unless the shard refuses rows | Not built. Rows that wait for it must hold no capacity, so its own queue would never make the shard refuse. |
| Each vote reports its queueing time | Not built. It misses the wait in the socket, and a stopped process would report its pause as a queue. |
| Two thirds of the timeout for every bank | An agent that stops for 2.2 s is left out by design, in each of its pauses. |
| **Seven ninths while the bank is connected** | Kept. The ninth already existed for absences that were not confirmed. It ends early where the check needs the time. |
| That ninth counted from the request's arrival | 4% were incomplete: they had waited in the leader's queue behind the resumed rows. It now counts from the batch. |

**A wrong guess.** We expected the stopped agent to need most of its 300 ms to catch up. It answered about 400 batches within 40 ms. The delay was in the leader: it held back all calls beyond 64, and sent up to 64 copies through a follower.

**A test that passed by chance.** `each_row_ends_once_and_only_faulty_banks_fail_or_delay_it` failed for 11 of 3,000 seeds, none of them among its 300. A row kept its capacity while its agent answered *other* calls.
Such a row is now suspended after 250 ms, and so are rows that wait for up to half of the banks. Two to five of the 3,000 seeds still failed in later versions, nearly all by a delay in the scheduler.

## Choosing between a bank's agents

The hedge followed the bank's own mean latency, so an agent that was always slow was never hidden. And the leader returned to a bypassed agent every 3 s.
It now hedges by what the *sibling* is expected to take, and stays with the winner. A sibling that has proven as slow gets two calls in 3 s.

These figures are from the sequencer with scripted agents: 60 banks of two agents, of which a sixth are on slow machines. Each is the collection's p50 / p99 in ms, over 1,000 checks.

| Hedge after | No slow machine | 20 ms, and a mean of 50 more | 3 ms, and a mean of 100 more | Always 200 ms | Both agents on one machine | Further calls, at most |
|---|---|---|---|---|---|---|
| Before: 50 ms + 3 times the bank's mean | 48 / 75 | 154 / 238 | 38 / 107 | 48 / 174 | 174 / 336 | 1.7% |
| 50 ms + twice the sibling's | 48 / 75 | 94 / 153 | 31 / 81 | 48 / 82 | 169 / 316 | 1.0% |
| **20 ms + twice** | 47 / 75 | 49 / 115 | 31 / 59 | 48 / 80 | 169 / 314 | 0.9% |
| 10 ms + 1.5 times | 47 / 71 | 48 / 80 | 30 / 52 | 48 / 77 | 167 / 294 | 2.4% |

The last row hedges without any slow machine, which costs most where the agents are the bottleneck. The script's agents are independent. Real ones also wait for their sibling's confirmation of a charge.
