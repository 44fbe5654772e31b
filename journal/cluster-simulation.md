# Simulating changes of the whole cluster

## Problem

At 1ae7cd0 the shard simulator ran no restore, recovery, change of members or rollout. Each combination needed its own test on real processes, and each review found a combination that had none.

## Design

`--mixed` runs three shards of five real replicas and five real workers for 12 s of faults. The authority publishes 3 to 12 random revisions, which each operator installs late or never. Each shard
is backed up nine times and recovered up to three times, from any backup that the record permits or from the longest surviving log, while the other two replicas still run in the former epoch.

| Choice | Reason |
|---|---|
| Each client request starts with a random revision of the record | Agents that gossip are current within a second, so few requests would be outdated. |
| The agent is a model that calls `route_key` and `merge_lookups` | The real one needs sockets. Its use of those two is tested on real processes. |
| The existing job checker learns what a recovery announced | A second checker would have lost the verdict, deadline and fee checks. A job decided before the announced time must be unchanged, and one seen before it must keep its key. |
| One group in each shard | A seed still takes about 5 CPU-seconds, and its profile is flat. |

It runs no forked record or adoption. Tests on real processes cover those.

`--retention` runs the same with a retention of 1 s, and then two directed phases. Random faults would hardly ever interrupt a transfer, then a replay, and then elect that replica.
The network shortens the pages of a transfer to eight entries, since a run has too few jobs for a second page. A first version found nothing of that: with random snapshot intervals no leader still had the log,
and one replication request then carried both jobs of a key. With the fixes reverted, 9 of 9 seeds found [the deleted import](bugs/removal-deletes-job-with-undelivered-callback.md), and 3 of 3
[the forgotten key](bugs/interrupted-catch-up-forgets-a-key.md). It is a mode of its own, so the seeds of `--mixed` are unchanged. A seed takes about 25 CPU-seconds in a test build.

## What it found

| Seeds | Finding | Fix |
|---|---|---|
| 5 of 48 | A rollout after a recovery admitted the restored policy version again | A new epoch [forgets the logged versions](policy-activation.md) |
| 2 of 1,100 | A recovered shard leased blocks that a lost lease had taken, from the copy's offer. The workers refused the lease, so no triple was used twice. | A new epoch leases no block from before its start |
| 3 of 1,700 | That fix stopped a group for good if its coordinator took up a term that it had claimed before the recovery. The scenario noticed only if the shard had no success at all, and now requires every job after the faults to finish. | A worker coordinates no such term |
| 4 of 2,100 | After a burst of expiries a leader refused every job for good. Only heartbeats aged its estimates, and the model agents send none. | Each submission ages them |

With these fixes, one of about 3,200 seeds failed. In seed 3206, a job that was submitted 3 s after the last fault expired. That looked like one late job, since the checker stops at the first. It was no lost job either:
the shard's only group got no lease again, and every job expired and was refunded.

The copy held a claim whose answer had not reached its worker. The new leader answered a read between the epoch's first entry, which changes the recovery ID, and its second, which raises `oldest_epoch`.
So the worker took up the term under the new recovery ID, and passed both existing checks. It compared the term with `oldest_epoch` only then. Now a coordinator gives up its term at any record that shows it obsolete,
which takes at most one `RECORD_INTERVAL`. `a_term_that_is_taken_up_at_the_start_of_an_epoch_is_replaced` failed without that.

It did not find, in 200 seeds, that a lost outcome at a previous owner hid a later job. That came from reading the code, and has a test of its own.

## Witnesses, rollbacks and replaced founders

In `--retention`, every request of an agent or a worker names its seen entries, and a report of a loss without a rollback fails the seed. Half of the recoveries omit `--not-rolled-back`.
Two directed phases follow the earlier ones, in the heir or the other remaining shard.

| Phase | Varies | Finds |
|---|---|---|
| Four disks roll back, and the shard is recovered from the fifth | Whether the survivor restarts or pauses, and whether only the agents or only the workers are witnesses | An overwritten survivor, or an answer from the rolled-back log |
| A founder replaces a machine that still runs with two others, under their former topology | Which replicas, and when | A job that the ended epoch acknowledges |

The model's client has no `WatchLeader` poll, so workers name their entries only in requests. The replaced machine and its replacement never run at once.

With the fixes reverted, four seeds found LEDGER1 four times, LEDGER2 three times, LEDGER3 four times and LEDGER4 twice. They found each ignored kind of witness three times.
A first version missed LEDGER4, since the survivor's first snapshot after its boot covered lost entries.

Seeds 0 to 299 of `--retention` have passed with these phases, on three successive builds, and none has failed. The required 10,000 take about 47 CPU-hours, with a flat profile, and have not been run.
