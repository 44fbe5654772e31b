# One bank that no agent could connect to stopped all checks

HANG3, found by an independent model tester.

## How it showed

With inbound connections to one agent refused, 939 of 940 checks of the other banks got 429 on an idle cluster. That agent was ready.

## Cause

The ledger measured only heartbeats, whose connection the agent opens itself, so it never confirmed the absence. Each check held its credit for 2.3 s, which counted
as the shard's delay, and overload turned the 424 into a 429.

## Fix

An agent that has had no message of another bank for 250 ms asks running banks for a probe. It reports the time without one as its delay, and is not ready from 2 s on.
Any message ends that, so no submitter can make a bank missing. Separately, a check that waits only for banks without a connection returns its credit, and names the bank.

| Rejected | Why |
|---|---|
| The leader or the agent itself connects to the agent's address | Firewalls need not allow either path, so healthy banks would be missing. |
| Submitters report the banks that do not answer | One submitter's word must not count, and it may be the only active one. An answer's time also depends on the borrower. |

## Tests

`bank_that_no_agent_can_connect_to_is_missing_and_not_ready`, `job_that_waits_for_an_unreachable_bank_leaves_its_credit_to_the_next_job`.

## Cost

Two messages in wire version 5. An idle agent causes up to eight small messages a second, and a loaded one none. The measurement is off while an agent of an older
release is connected, or fewer than two other banks run.

## What remains

A bank that some banks reach is not missing. The others get a 424 that names it.

## With batches

Banks no longer ask each other, so probes between them measured the wrong path: an agent that other banks reached and no replica did looked healthy. The leader now measures the silence of its own calls.
For `/readyz`, the agent checks that some replica has its `batch` connection open, which needs no message. The probes, up to eight messages a second for each idle agent, are gone.
A connection that a firewall starts to drop stays open at the agent for about 17 s, until its keepalive fails. The first test is now `bank_that_no_replica_can_connect_to_is_missing_and_not_ready`.
