# A refused claim returned after a recovery

Found by an independent model tester, with no file lost. A second model reviewer added two triggers.

**Symptom.** Over a minute after a recovery, an added agent or a retirement listed deleted holds again, with the job ID of an attempt that was never admitted.

**Cause.** A withdrawn claim is forgotten a minute after its deadline, since its shard can prove that it has no job. A recovery ends that proof, and these copies outlasted the withdrawal:

| Copy | Fix |
|---|---|
| The one that a restoration writes to the claim's own shard, and one that an heir has imported | The withdrawal goes to every shard that can have a copy, and again once an agent sees a retirement |
| The one in the file of a sibling that stopped before the refusal | If a fence has taken effect since the request's arrival, the refusal counts as a decline, which stays until the expiry |

Keeping every refused claim until its expiry would be simpler, but an overload would then fill the agents' memory.

**Tests.** `refusal_replaces_each_copy_that_a_recovery_or_a_retirement_has_made` and `deletion_ends_a_refused_attempt_that_a_stopped_sibling_has_kept_across_a_recovery`.
Each run of the model now ends with an agent that reads every shard again, and must count no further claim. It found the need for the second write in 2 of 1,250 seeds.

**What stays.** A claim whose request got no definite answer counts until it expires if an agent has it, and is down from before its deadline until after the recovery. To that agent, the lost entries may have approved it.

**Cost.** The claims that are refused during a fence keep their copies for their time to live.
