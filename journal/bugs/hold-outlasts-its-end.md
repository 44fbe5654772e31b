# A hold outlasts its end, and causes wrong declines

**Found by** independent model testers, in three forms. The tests are in `crates/holds/tests/holds/releases.rs`. Seven of its eight, and the model test, fail without the fixes.

## A deleted hold is listed and counted 70 s later

**Record.** Agent 0's disk stalled for 2 s. A request got 503 there, and its retry at agent 1 was approved. Both agents restarted, and agent 1 answered the deletion with 204. Agent 0 listed the hold
to the end, with that one job, and agent 1 did not.

**Wrong guesses.** The restart, and the claim of the attempt that got 503. That attempt had another deadline, and so another job ID than the listed one.

**Cause.** The retry fenced agent 0, and waited 0.4 s for a paused bank. Agent 0's disk returned meanwhile and it joined, so the shard refused the claim, and agent 1 placed a second claim for the same job ID.
Agent 0 had the first, but not its withdrawal, which was sent once and only to unfenced siblings. It then read the job's approval, and applied it to every claim of the job. The deletion covered the claims that counted
at agent 1, which the first did not. The record has no log of these steps, but the same two faults on real processes left the deleted hold at agent 0 alone in three of four tries of 177aea40, and in none of four after the fix. A funding had the same fault:
the first claim counted beside the booked loan.

**Fix.** A job ID depends on the request's digest and deadline, so all claims of a job are equal. A deletion, a funding or a booking of one now replaces the others, in `ClaimStore::merge_claim`, in any order of arrival.
A refusal also goes to the siblings' disks, with a fence if need be. While a sibling is fenced it goes to the shards too, which that sibling reads when it joins.

| Rejected | Why |
|---|---|
| Apply an approval only to a claim that the table shows as admitted | The first claim would still count from the 204 until its deadline. It needs a state "its job is approved" that is not ordered with "admitted". |
| Delete the withdrawn claims too | An agent that has joined since does not have them. |

## A claim without a job counts until it expires if its shard is retired

**Cause.** Only the claim's own shard proved that its table lacks the claim. The register says that a shard is retired, but agents copy that to every shard, so it does not say which table has the entries.

**Fix.** A page names the final histories that its shard has imported. Once an agent has read that table to its end, it withdraws the submitted claims of those histories. The list comes from the shard's own state,
so a heir that is restored to before the import proves nothing. An abandoned import, or a shard that was recovered before it left, has another recovery ID, and the outcome stays unknown.

## A sibling that is cut off counts a declined claim for 2 s

**Cause.** It was not fenced for a missed decline, since the fence would tell the replicas the verdict. The 250 ms for which only a decline's callback waited told them as much.

**Fix.** Approvals and declines take the same steps: the agent shows a result once each sibling has it or is fenced. A test compares the shards' tables and the time of the answer for both verdicts. If a sibling is
fenced or has never joined, the agent first reads a register, since a join in the last second would have read the job while it was live. Listings of jobs wait as reads do. The cost is one round trip between
siblings before an approval is shown.

| Rejected | Why |
|---|---|
| A vote looks up the jobs of its unsettled claims | Its delay would show who has a pending hold. |
| A relay through the shard | It does not reach a sibling that is cut from that shard, which still votes in the others. |
| Withholding the result until a fence succeeds | With an agent dead and another shard down, callbacks would wait for that shard. |

**What remains.** No agent can fence while a shard is down or while it is fenced itself. It then waits 1.5 s, and siblings look up outcomes every 500 ms. A fenced agent that lacks the claim does not wait, and the agent that
submitted it waits for the same result. So a declined claim counts only at an agent that has heard neither from its sibling nor from the job's shard. That agent cannot tell a decline from an approval, it must go on
contributing through one shard's outage, and an unknown outcome must keep a claim. Those three requirements leave no other answer.
