# A vote missed a hold, because one copy was trusted

The manual listed three of these as limits. Each lets a check approve a stacker. Writing their tests showed four more.

| History | The copy that was trusted | Test in `crates/holds/tests/holds/losses.rs` |
|---|---|---|
| An agent restarts from a copy of its last second, while the claim's shard is down | The file | `file_from_the_last_second_is_completed_during_an_outage` |
| The same with a funding, which one shard had acknowledged | The file | `funding_outlasts_an_older_file_and_the_outage_of_any_shard` |
| An agent stores a claim, restarts from an older copy, and reads all shards. Only then is the claim admitted, since it covers that epoch. No outage is needed. | The file | `claim_in_flight_is_refused_after_a_start_from_an_older_file` |
| The copy is of any age, and the one shard that answers has been cut off since | The file | `claim_from_the_outage_of_the_other_shard_comes_from_the_sibling` |
| An emptied sibling joins a recovered shard before the other agent has written to it | The shard | `sibling_that_was_fenced_or_emptied_has_the_holds_that_a_recovery_has_lost` |
| A recovery removes a fence, so an agent that never heard of it votes without any join. Two recovered shards were also each other's witnesses. | The shard | `running_agent_that_has_not_heard_of_its_fence_has_the_holds_that_a_recovery_has_lost` |
| The authority declares a secret lost, and the agents skip its entries | None was left | `bank_that_may_have_lost_holds_contributes_only_once_it_has_accepted_that` |

**Fix.** A copy that can have gone back in time is completed from the others before any vote. Where that is impossible, the bank is missing until it says that its book has those loans.

- A claim is in a second shard before its submission, and a change in two shards before its answer. Every start takes a new epoch, and reads all shards, or all but one and its unfenced siblings. The file's sequence number is gone.
- A recovered history is marked in the register once an agent with every claim has written to it. That agent either knows from another shard that it is not fenced, or has read all its siblings. No join completes without the mark.
- `DELETE /v1/lost-holds` is the bank's statement. The authority's `--accept-data-loss` cannot be that: only the bank can put the loans into its book.

| Option | Why not |
|---|---|
| Every start waits for every shard | Simplest, and sound. But during an outage, one restart at any of 60 banks would make every check incomplete, also where nobody uses holds. |
| Publish the file's sequence number before the submission | The same commit as a copy. It only detects the loss, each sibling needs its own, and it does not see a claim in flight. |
| Mark the file as dirty for a while, and publish only that | No cost for each claim. But an agent that crashes with a shard, as when a site fails, waits for that shard. |
| The file's inode and `ctime` | A snapshot of the volume keeps both. |
| Write the copy during the collection | It would hide the copy's commit. The submitter's input must then wait for it, inside a batch that other banks share. Not built. |
| A new claim when the copy's shard falls silent | Built first. A sibling that missed the withdrawal counted the first claim after the hold's deletion, in 3 of 2,000 seeds of the model. The claim now keeps its ID. |

**Cost.** With two or more shards, a claim takes two entries and one more commit, beside the sync of the file. A withdrawn claim replaces its copy, so refused checks do not fill the tables.
With two of three or more shards down, a restarted agent waits, and with all but one down, new holds get 503. After the recovery of a sole shard, a bank waits for each of its agents. None of this is measured yet.

The former code fails the test of each row: with a vote that lacks the hold, with the admission of the claim in flight, and with the acknowledgement of the funding by one shard.

## The first fix was incomplete

An independent model tester restored one of two shards, gave up the other with `remove-shard --force`, and deleted the agent's file. The holds were gone, and the agent was ready. The fix had asked for a restoration only where a
shard's own recovery ID had changed. An heir lacks claims just as well if its import was abandoned, or if the retired shard had been recovered and not yet restored. Each such history, own or imported, now needs the mark.
A restoration also writes the copies that the shard had, and the claims of retired shards. The model's mode with recoveries had retired no shard; it now retires and abandons them.
Some seeds then failed because the model let a recovered shard admit a vote for a batch of its former history, which the ledger does not. The search for their cause showed one more hole. A restarted agent had restored a shard without knowing its sibling's fence, and the sibling took the mark for proof that it had every claim. An agent without a witness now needs its own restoration, or a join.
Tests: `restoration_by_a_sibling_that_has_forgotten_the_fence_lets_no_fenced_agent_vote`, `heir_gets_the_holds_of_a_shard_that_is_given_up`, `fenced_sibling_has_the_holds_of_a_shard_that_leaves_without_them`.

## What stays, and why

A bank must contribute and take holds while one shard is down. In each pair, every running process has the same state and gets the same messages. The first history must get a vote, and in the second that vote lacks a hold.

**Two shards, whose outages swap.** The bank has one agent. Shard 1 hears nothing of it for a minute. Then shard 0 goes down, and the agent starts with the file from before that minute.

1. The agent was stopped for that minute.
2. It was cut off from shard 1, which it cannot tell from that shard's outage, so it took a hold in shard 0. Its disk was then restored from a snapshot.

Only shard 0 differs. With three shards, the copy is in a third. With a sibling that keeps its disk, the agent reads that. The bank must delete `data/holds` whenever it restores a disk.

**Every copy is gone.** A sole shard is recovered from a backup, and a sole agent starts with the file from the time of that backup.

1. The agent was stopped since.
2. It took a hold, and its disk was then restored too.

The same pair exists if the agent with the hold loses its disk, and a sibling whose fence the recovery has removed keeps its own. Both need the loss of an agent's disk and of all of a shard's, where a hold is promised to outlast one.

Each pair's second history is an expected failure in `losses.rs`, whose name starts with `older_file_gives_no_vote_without_a_hold`.

**An independent model review confirms both pairs**, for a bank that keeps contributing in the first history. It tried these:

| Attempt | Result |
|---|---|
| Compare `data/holds` with the agent's other files | It finds the restore of that one file, and not of a disk |
| The answering shard vouches that it has heard the agent throughout | No restart has that, since any second without the agent can hide a claim |
| With two shards, refuse new holds or a restart during an outage | Sound, but it stops lending during a single fault, in order to survive a restore that the manual forbids. Tests of 28eb9ef9 require both. |
| After a recovery, ask for `DELETE /v1/lost-holds` whenever some agent has restarted or lost its file | Sound, but every recovery after a power loss would then stop all approvals until all 60 banks had acted |
| A third copy at the workers or at other banks | It would close both, and is a new protocol |

## Claims that count too long

The same tester saw three cases on real processes. Each can only decline. The second is fixed. In the other two no running process knows the outcome, and an unknown outcome must keep its claim.

| Seen | Cause |
|---|---|
| After three recoveries at about five applications a second, 16 claims without a job stayed `pending`. Their requests had got 503 at the start of an outage. | The lost history may have admitted and approved them, so the outcome is unknown. |
| In two of two runs, a claim with `timeout_ms` 250 stayed `pending` after a 429 from a shard that had just been recovered. | Its deadline passes under another recovery ID, so an agent marks it `Unknown`, which outranks the later `Withdrawn`. Raising `Withdrawn` would let the proof of a rolled-back shard release an admitted claim, and the recovered shard would still return the claim after a restart. So such a refusal now counts as a decline, which outranks `Unknown` and is kept until the expiry. `refusal_ends_a_claim_that_a_recovery_has_overtaken` fails without that. |
| Once, an agent with an empty file listed 11 declined claims while a shard was being removed. | It contributes after one attempt to read the jobs. Waiting for all of them would take the bank out during a shard's outage. |
