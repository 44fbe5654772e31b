# An invalid job expired when another member lacked its blocks

**Found by** the simulator, at seed 2 with batches.

**Symptom.** One member was down, one found a bank's sharing wrong, and one had restarted and lacked the blocks. The job was released as `Unsupported`,
and expired since no other group could take it. The manual promises a signed `input_invalid`.

**Cause.** Coordinator and signers had two rules. The coordinator rejected once fewer than three members had not abstained, for any reason. A signer subtracted only
the members with a finding, counted three, and refused.

| Option | Result |
|---|---|
| Release the row as `TriplesLost`, and collect it again | Rejected. A group of four has no new blocks without a guest, so one bank could use up its stock with one job. |
| The plan names the members that have abstained | Rejected. A coordinator could then fail any job with its own finding. |
| Send every abstention to all members | Rejected. A member abstains once for each plan, so one lost message brings the fault back. |
| **One function for both, which reads each member's stock from its own heartbeats** | Chosen |

**Fix.** `Liveness::is_rejection_due` is that function. The coordinator evaluates it for each plan, and no longer keeps a rejection: if a member returns or gets
its blocks, the row gets an ordinary plan. Before, the signers refused then too.

**Test.** `wrong_mac_is_invalid_if_one_member_is_down_and_another_lacks_the_blocks` and `member_that_returns_during_a_rejection_evaluates_the_row`, in
`crates/worker/tests/inputs.rs`.

**Cost.** While two other members are down or lack the blocks, one member's claim fails a job, as its wrong shares already can.

## The same, just after a member's death

One of the first 1,500 seeds on batches still expired such a job. The coordinator suspects a dead member after about 200 ms, but the others hear it only every 250 ms, and so suspect it later.
They refused the second rejection, which is final. A signer now refuses only while no live member's heartbeat is overdue.
`signers_wait_for_their_own_suspicion_of_a_member_that_has_just_died` tests it.
