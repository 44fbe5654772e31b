# One policy version in force

[The cluster record](policy-activation.md) has since replaced the shards' own decision.

## Problem

Each agent used the highest version in its own directory. A replaced agent had only the first one, and approved what the consortium's version
declined. And each bank is both submitter and contributor, so no order of installation avoided 424s.

## Options

| Option | Why not |
|---|---|
| The topology names the version | Explicit, but a file in every `policies/` directory would no longer take effect, as it does in released clusters. Each change also needs the offline authority, and an agent with an old topology decides by the old version. |
| The highest version on the ledger's leader | A replaced replica that becomes leader takes the consortium back, and agents that lack the file fail until they get it |
| Contributors refuse any but their highest version | Never decides by an old version, but fails every check during a rollout, and not one that names only the stale bank |
| **The ledger logs the version, once every agent has reported it** | Chosen |

The released order of installation (replicas and workers, then agents) still works, and now has no failed check.

## Details

- **Reports are in the leader's memory.** Agents repeat them every 500 ms, and only during a rollout. Only the decision is logged, as a
  compare-and-swap that carries its own grace period, so no constant of the build affects replay.
- **The first version needs no report.** Otherwise one agent that is down would keep a new or upgraded cluster from starting.
- **An approval must be 1.5 s old.** Processes poll their directories once a second. If one script copies the file everywhere, the last agent
  can otherwise report before a worker has loaded it.
- **The replaced version is admitted for 15 s**: 2 s of stale directory and 10 s of collection. Rejecting at once would have failed the
  submissions in progress, or made them collect again.
- **Shards decide separately.** An agent takes the highest version of any shard. With the job's own shard instead, a shard whose replicas never
  got the file would have gone on deciding by the old version in silence; now it rejects the job and names the file.

## Limits

Workers and followers do not report. If they get the file last, jobs expire until they have it. An agent that is down holds up a rollout,
which `/v1/cluster` shows.

## What failed

Readiness was first derived in the 500 ms reporting loop. The cluster test's log showed a restarted agent without the version as ready for
465 ms, although it decided nothing. It is now derived with each directory, before the agent first becomes ready.

## Checked across the upgrade

A cluster of the released binary got its own stricter version 2, and was upgraded. That version came into force. An agent replaced with
`keygen`, `authority replace` and `install` had version 1, answered a new check with 422, returned a saved job on retry and was not ready.
With the file copied it declined the borrower whom version 1 approves. A job that had been queued across the upgrade expired and was refunded.
