# The record names the policies in force

## Problem

At 1ae7cd0 each shard [decided the version in force](policy-in-force.md) from the agents' reports, and kept it in its log. A restore lowered it. Agents therefore kept the highest version that they
had seen in a file, and a restored shard believed three of them, or one beside a majority of approvals. An added shard asked the first one. Two tests were still expected to fail: a restored shard
admitted the replaced version until the first reports, and without the agents' files it required a deleted version.

## Decision

`authority activate-policy` writes the version into the [signed record](cluster-record.md), and every process reads it there. Consent is unchanged, since a contributor, a replica and a worker
each refuse a policy file that they lack. The agents' reports remain, but only `GET /v1/cluster` shows them. The command reads that document, and refuses while a bank or a worker lacks the file.

The cost is one command for each rollout.

| Option | Judgement |
|---|---|
| A time of activation in the record, from which the grace period runs | The record can be installed minutes after it was signed, and submissions in progress would then fail. The period runs from the shard's own log entry. |
| No grace period: the agent collects again under the new version | A slow collection would miss its deadline. |
| A grace period after a recovery too | The restored state has the former version, so a dishonest submitter could use it for 15 s more. No submission is in progress at a shard that was down. |
| Deny the grace period if the activation's revision precedes the recovery's | Built first, and wrong. The next rollout carried the restored version into its own grace period, which the simulator found in 5 of its first 48 seeds. A new epoch now forgets the logged versions. |
| A policy is unusable until it is activated | Programs that add a policy by copying its file would break, and gain nothing. A policy that the record does not name runs under its lowest installed version. |
| Such a policy runs under its highest version | The first agent to get version 2 would fail its checks until all others had it. |
