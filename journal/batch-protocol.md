# The batch as the unit of work

**Problem.** On one full shard the workers finish 2,750 small jobs/s, but the submission path brings them 902 checks of all 60 banks. Each check costs 118 messages, up to 41 fsyncs and 20 CPU-ms
in the agents, of which 5% is cryptography, and 22 hops. Every bank is in every check, so more shards do not help. Bytes and lookups must grow with banks times checks. Messages, fsyncs, MACs and proofs need not.

| Option | Estimated CPU-ms outside the workers | Hops | Why not |
|---|---|---|---|
| Each submitter batches its own requests | 2.7 to 3.6 | 22 | A prototype with 60 processes fell 2.9 s behind at 12,000/s; the largest bank would send 3.3 Gbit/s |
| Relays between the banks | 1.9 | 23 | A new role, and one more hop |
| Log the request, then collect | 1.3 to 1.6 | 19 | A 424 would become a signed failure that uses up the key |
| **The leader collects, and logs during the rounds** | 1.2 to 1.5 | 17 | Chosen. A prototype of its collection took 0.45 CPU-ms at 12,000/s. |

This entry is the design, written before the code. The types are in `crates/types/src/batch*` and `crates/messages/src/batch_api.rs`.

## One check

| Hop | Step |
|---|---|
| 1 | The submitter's agent sends the leader a `CheckSubmission`. The leader answers known keys, joins repeats to the pending row, and queues or refuses the rest. **This is the only admission control.** |
| 2 | The leader forms a batch of up to 64 rows for one group and three of its members. An idle leader does so at once, a busy one at its next tick. It calls one agent of each asked bank with that bank's rows, and each submitting agent with its rows. |
| 3 | Each agent seals one input and sends it to the three members. A contributor meanwhile syncs one journal frame. Then it returns a `Vote`. |
| 4 | The leader proposes a `BatchLease` for the rows that are ready, and sends the members `Start`. One command admits the jobs, holds their fees and grants the lease. |
| 5, 6 | It commits. The desks get 202, the members `Commit`, and the coordinator gets the lease from its poll. |
| 5 to 11 | Seven rounds, each in one message for the whole lease. |
| 12 | The members send their signature shares to the leader, which adds and verifies them. |
| 13 to 17 | The results commit, a later entry certifies them, and the callbacks leave, as before. |

Each job keeps its own ID, deadline, fee, receipt and callback. A new job is `leased` from its 202 on.

## Collection

**A row is ready when its application and each asked bank have voted or are missing.** Rows of a batch become ready independently. The leader leases all of them together if they are ready by its next
tick, and otherwise the ready ones. So a batch can have several leases, with disjoint rows and blocks, and a short timeout, a refused row or a bank that only other rows name delays nobody.

**An input covers any subset of the rows**, and is bound to the header of that subset. So a bank sees only the rows that name it, and the leader can ask one bank again, for some rows, without the other 59:

| Answer for a row | The leader |
|---|---|
| None, much later than usual, or a failed call | Also asks the bank's next agent. The first vote counts. |
| `Deferred`: a refund, a fence or a newer directory needs a round trip | Asks the same agent again for those rows, with `may_wait` |
| `Refused` or `Unavailable` | Asks the bank's next agent. If none contributes, a refusal gives 424, and takes precedence over an outage, which makes the bank missing. |
| An outdated book | Asks again |
| `UnusableGroup`, fewer than three common readers, or the group has failed meanwhile | Puts the row into another group's batch, which costs no budget |
| None within two thirds of the timeout, or the bank is known to be down | Leaves it out if its own heartbeats confirm that, as today. Otherwise 424. |

Votes reach the leader over TLS, so outage statements need no signature, and a book claim needs no MAC. A borrower that a bank cannot decrypt is `Refused`, never `Unavailable`, or a submitter could omit a bank.
The leader does not give a row to a group in which its submitter operates a member while another group is available. The submitter no longer chooses, so contributors do not check that.
Every 4xx follows a linearizable read, after which no proposal of that row is in flight.

**Borrower IDs.** Each row has a random key, wrapped for each asked bank in 20 bytes, under the X25519 secret of the two banks' keys. The alternative, one key that the
submitter gives all agents, saves 1 kB for each check on one link. But it needs distribution, a path for a missed key and a rotation at each change of members, and named checks need the wrapping anyway.
Nothing that another bank can decrypt is logged. Each bank checks `borrower_commitment`.

**Agents keep no state of a check.** The `EncryptedRequest` returns with the call for the application. It authenticates the row, so a row that the leader invents can spend budget, but gets no application.

## Evaluation

One input has one range proof for all its digits. Each position has a 37th digit, a proven bit that is 1 for an unusable or refused row. A row's validity test covers its own flags, its application, and the
proofs of the inputs that it uses. So an unusable position or a bad application fails one row. A bank that cheats fails the rows that ask it, as it can today. The refused rows are under the MACs too,
and a member evaluates no row that uses one.

The leader's `Start` is only the first plan. The coordinator still renews the lease, issues further plans, and reports their results, so nothing depends on a pushed message or on one leader.
A member that lacks an input asks its peers by digest, and the leader, which asks the agent. So a bank that is cut from some workers or banks fails no check.

**Start before the commit.** The leader sends `Start` early only for blocks inside a committed reservation of its own Raft term. A later term never leases a reserved block. Other leases start after their commit.
Every opening has a kind, and those of validity and verdicts wait for the row's admission.

## Collecting again

The ledger stores no input. If a lease lapses or is released, the leader gets a new `BorrowerEnvelope` from the submitter's bank and puts the row into a new batch, ahead of new checks, for a group that has reported since.
A lapsed lease can still be renewed or completed until a row's next lease commits. A job's last lease does not lapse.

A row's `attempt` counts its earlier committed leases that may have opened a verdict, and is at most 2. A release can prove that a lease opened none, if three members that hold its blocks have given up the row before
sending a share of its validity. Each attempt reads the current books, may have another missing set, and costs each contributor one unit, even beyond the limit. The same attempt is free however often it is collected, and is refunded if it was never leased.

## Why it is private

The adversary is any two operators, with the ledger's view, and any submitters and contributors, who may send anything. Replicas order honestly.

1. **One range, one set of inputs.** A leader assigns a block once. It starts only committed or reserved blocks, which no later term assigns, and a recovery discards all stock. The lease fixes every input by a collision-resistant
   digest. Each message of a round has the lease's digest, and members bind a block once.
2. **Inputs are independent.** Seeds derive from a random nonce and the header, never from the batch ID alone. A pair lacks one of the ten seeds, so corrections and masked digits are uniform. A second lease of the same input opens the same masked digits.
3. **Before the commit, only masked values are opened**, each under a mask of its own. So an abandoned lease reveals nothing, and its units can be refunded.
4. **One mask, one set of inputs.** The submitter draws a nonce for each sealing, the mask derives from it, and a sealed row is in at most one lease.
5. **One unit, one verdict.** A verdict needs a committed lease and the vote of each counted bank for that job and attempt. The state machine commits at most one lease that can open it for each attempt. After a recovery, or
   if retention may have removed the job, contributors charge again.

**What changes in the threat model.** The leader, and no longer the submitter, chooses the group and fixes the missing set. It vouches for a row's submitter and attempt. It learns which bank refused a row and why, and the borrower ID's padded length.

## What two reviews changed

Two models that wrote none of it looked for counterexamples: one to [privacy](batch-review-privacy.md) (R1 to R10), one [under faults](batch-review-faults.md) (F1 to F14). These rules override the text above.

| Finding | Rule |
|---|---|
| R1: the first draft wrapped under an unauthenticated key of the agent, so a bank could copy another's envelope | Both banks' static keys. The pad covers both banks, the job ID and the ciphertext's hash. The row's immutable fields are associated data. |
| F4: stale keys | A wrapped key names the keys that it used. `UnknownKey` gives 503, or makes an isolated bank missing. `EncryptedRequest` names its secret's version. |
| R2, F5: a book switch between vote and commit | The lease's command carries the book check, which the state machine applies to each row, also when collecting again. |
| R4: records can be inconsistent | An input without a seed table has [a degree proof](batch-degree-proof.md) of all its sharings, in place of the consistency round. |
| The proof | `γ` and `r` hash the whole input and nothing of a lease. A flagged row has valid digits. Each row has its own validity triple. |
| F9: a rejected row is opened | Only a `CommittedLease`, or the leader's `Commit`, permits an opening. |
| F6: one input stalls a lease | Plans, round messages and releases name their rows. Members start with the rows whose inputs they have verified. |
| R3: what a release proves | A member sends a share of a verdict only after it has itself opened the validity as true. It gives a row up for all plans, by the lease's digest. That proves only that no *verdict* was opened, and the validity that it can show costs the job's one unit. |
| F1: refunds | A unit belongs to a job and an attempt, and is charged again under another recovery ID. The ledger keeps, for each attempt, whether a bank counted in any committed lease. |
| R6, F2: attempts multiply the budget | A bank exceeds its limit only for a job that it has already charged, and the excess delays later units. An attempt may have another application, since it pays. Pinning the commitment would need one sharing for all groups, of which two operators can know four points. |
| F3, F8: changes after the 202 | A saved job keeps its asked banks, policy and shard. The leader waits for each bank that counted before, until one evaluation before the cut-off. A refusal is retried, unless that bank was missing before. |
| F7: attempts run out | Rows lapse singly. The last attempt is collected only after a release, or once the remaining time requires it. |
| R9: a submitter refuses groups | Whether another group is available depends on the ledger's state, never on a row's exclusions. |
| F12: the leader is cut from some banks | Its last hedge goes through a follower. |
| F13: abandoned work | Evaluations are keyed by the lease's digest. Lifetimes, bytes for each bank, and calls in flight to an agent are bounded. |
| R8, F10: metadata | `EncryptedRequest` has a constant length. It stays in the log's tail and so in backups, where the submitter's root secret opens it; an archive must omit it. The leader and the members see which bank refused or deferred a row. |
| F11: the upgrade | It is one planned stop, so no mixed cluster has batches. Once the former path is deleted, the upgrade must first let the live jobs end. |
