# A funding just before the expiry left a gap

CLAIM9, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** The funding got 200, while a cut sibling had stopped counting the hold and a rival was approved.

**Cause.** The expiry was tested before the 250 ms that it takes to fence that sibling.

**Fix.** The decision follows the fence, and needs `REPLICATION_TIMEOUT` until the expiry. A later funding waits for the expiry, and gets 404.

**The rest.** No margin bounds the time from a decision to its write. An agent that was cut off just after its decision brought the funding back after the expiry, and a repeat then got 200.
So a funding now has two steps. The first extends the claim, which then counts until it is funded or closed. The second funds it, only if the first was committed before the expiry. Any agent closes an extension that has expired.

| Option | Why not |
|---|---|
| Test the time again after the write | A repeat cannot tell whether the first write was in time |
| A sibling refuses a funding of a claim that it has let expire | It can be fenced before the funding arrives |
| Extend only a claim that expires soon | An agent can be down for longer than any bound |

**Tests.** `funding_near_the_expiry_fails_unless_the_hold_has_never_stopped_counting`, and `funding_that_is_interrupted_until_the_expiry_succeeds_only_if_the_hold_has_never_stopped_counting`, which failed without the second step at 1 of its first 43 times for the cut.

**Cost.** A hold cannot be funded in its last 1.5 s. A funding takes twice the round trips and writes: a median of 26, 31 and 29 ms instead of 12, 15 and 13, in alternating runs of a development build with two shards and two agents on loopback. After an interrupted one, the claim ends about a second late, and its closure is stored for a week.
