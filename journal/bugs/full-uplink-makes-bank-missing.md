# Load that filled one bank's uplink made it missing

Found by an independent model tester.

**Symptom.** One bank's link to all peers had an MTU of 1,500, a queue of 100 ms, and 0.3 to 1.0 times the rate that 60 checks/s need. In 10 of 15 phases of 900 checks, 5 to 208 were charged as incomplete instead of refused.

**Cause.** A trace of 188 such checks showed prompt heartbeats in every one. The drops stalled the connections of the votes, and the acknowledgement timeout reset them, while the heartbeats' small frames passed.
The leader leaves out a bank whose calls have had no answer for 2 s, which is meant for a bank that it cannot reach. The signs of a queue lapsed with that silence, with a failed call, and with a vote that overtook another on a new connection.

**Fix.** For 10 s after a queue at an agent, only its heartbeats confirm an outage, and a new check that lacks its vote gets 429. A queue is a vote that is 250 ms further behind than the agent's fastest one while its heartbeats are prompt.

| Attempt | Incomplete on processes | Tests |
|---|---|---|
| None | 188 of 2,700 | |
| The bank is busy while its heartbeats are prompt, after any vote that took 250 ms | 61 of 5,400, probably when a heartbeat was briefly late too | A link that passes only small frames got 429 |
| Only heartbeats confirm an outage, after any vote beyond the agent's own delay | 0 of 5,400 | A slow disk got 429 |
| **As built** | 4 of 5,400 | All pass |

**Test.** `bank_whose_full_link_stalls_its_votes_is_never_missing`.

**Cost.** If the leader's calls to a bank are cut within 10 s of a queue there, and its heartbeats show nothing, checks get 429 instead of an incomplete verdict for the rest of those 10 s. That exceeds the documented 4.5 s, so `bank_whose_calls_stop_after_a_queue_is_missing_in_time` is expected to fail.
The link's goodput is not better: at 0.7 times the needed rate, a third to a half of the checks are refused. A saved job that is collected again can still end incomplete.

**What remains.** Those four were not traced. A link that stalls before a vote has shown its queue looks like a bank that the leader cannot call, which must be left out.
`bank_whose_full_link_stalls_its_votes_at_once_is_never_missing` is expected to fail.

**A bank's own submissions cause it too, and the fix does not cover that.** An independent model tester had one bank submit 100 checks/s for 10 s through a 1 Mbit/s uplink. Of the other banks' 150 checks, 19 to 70 were incomplete, against 43 and 64 with cbfbf599.
By reading, the agent does not limit what it sends, so its heartbeats share the queue, and their delay confirms an outage. No fix was tried, and the expected failure above has only the first trigger.
