# Deadlines and expiries need two clocks

## Problem

A deadline must never be late, so ledger time follows a forward step of three clocks at once. Retention and a hold's expiry must never be early, and they used the same time.
A step cannot be told from a pause that stopped the monotonic clocks, and after a restart of the whole shard no monotonic clock has seen the interval at all.

## Options

| Option | Why not |
|---|---|
| Let ledger time go back with the clocks | The order of entries, witnesses, tokens and fee blocks all rely on it. Deleted data would stay deleted. |
| A second time that catches up at twice the real rate | Early by the duration of the error |
| A second time that only ever advances by measured intervals | After a week's outage every new hold would last a week longer, for up to the longest time to live, which is 180 days |
| End the leader's term at a step, and skip all gaps between terms | An election for each step, and nothing that agents could use |
| Only each agent's own monotonic clock | Siblings would disagree, and a restart forgets it |
| **The list of unmeasured intervals** | Chosen. Only what began before a gap is delayed by it. |

None of the others was built.

## Design

Each replica notes since when its ledger time has advanced no faster than its monotonic clock. The leader logs that interval every 5 s, and whatever no interval covers is a gap.
Followers measure too, so an election leaves none. The directory has the list up to the present.

**Agents measure each claim's age too, and the larger of the two ages counts.** A claim has a reading of its creating process's monotonic clock. An agent that sees it at its own time `m` knows that this claim, and every earlier one of that process, is at least `now - m` old.
It keeps up to 64 such observations, in its file too, and exchanges them with its siblings. No ledger time enters them, so no step or stop can be mistaken for another. [The bug's entry](bugs/gap-revives-expired-holds.md) has the designs that this replaced.

A shard that has stayed ahead of corrected clocks must not judge other shards' holds by its time. So the clock also has that lead, which is subtracted for them.

The shard deletes the entries of holds by one time, which subtracts all gaps of the last 180 days. An entry's own age would be more exact, but a change of a hold is written after a gap with an expiry from before it, and must outlast the claim.

## Limits

A step of up to twice the skew bound counts as elapsed, since correct clocks can cause one. Time from before the upgrade counts as elapsed.
