# One signed record of the cluster

## Problem

At 1ae7cd0, facts about the whole cluster had no authoritative source: its identity, the owner of a key, the members, the policy in force, a recovery, a retired key.
Each process inferred them from its peers, and kept them in a log that a restore rolls back. All eleven known lost jobs and wrong answers but the clock's came from that,
and each fix added an inference.

## Invariants

| # | Invariant |
|---|---|
| R1 | A process replaces its record only with a *successor*: a higher revision of the same cluster that names the held one as an ancestor, and only appends to its histories. |
| R2 | A process accepts a peer's record only under a key of the record that its own operator installed. |
| R3 | A data directory names its cluster. The record in it is otherwise a cache, since a disk can be rolled back anyway. |
| R4 | A shard answers a bank's request only after it has logged its own process's record and the one that the request names, or a successor. It admits a job only under its logged record. |
| R5 | The authority's signature alone never deletes data, starts an epoch, substitutes a key or takes a lender out of the checks. |

## Type and encoding

```rust
pub struct ClusterRecord {
    pub format_version: u32,
    pub cluster_id: ClusterId,                       // 16 random bytes
    pub is_adopted: bool,                            // its older data names no cluster
    pub revision: u64,                               // that of the topology that was published with it
    pub ancestors: BTreeMap<u64, Digest>,            // of every earlier record, by revision
    pub abandoned_records: BTreeSet<Digest>,         // see "Forks"
    pub authority_keys: BTreeSet<PublicKey>,         // two during a CA rotation
    pub settings: RecordSettings,                    // fee, retention, clock-skew bound, require_consortium_wide
    pub draining_groups: BTreeSet<GroupId>,
    pub members: BTreeMap<BankId, Member>,
    pub recoveries: BTreeMap<ShardId, Vec<Recovery>>, // append-only; the count is the shard's epoch
    pub slots: SlotTable,                            // append-only
    pub policies: BTreeMap<String, ActivePolicy>,    // version, and the revision that activated it
    pub bank_keys: BTreeMap<BankId, BankKeys>,       // retirements by revision, the root secret's fingerprint
    pub group_keys: BTreeMap<GroupId, PublicKey>,    // insert-only
}
pub struct RecordId { pub revision: u64, pub digest: Digest }
pub struct SignedRecord { /* record, signing key, Ed25519 signature; cheap to clone; Deref<Target = ClusterRecord> */ }
```

The digest is the SHA-256 of the record's compact JSON, and the signature covers a domain label and the digest. `cluster-record.json` is `{record, key, signature}`.
Messages and the log carry the same JSON as a string, so a field that is omitted while empty can be added without a new stored format. Decoding verifies the signature, so
no `SignedRecord` with a wrong one exists. Every `authority` command publishes one revision of both the topology and the record, under one number.

Each record is complete, and lists all its ancestors' digests (80 bytes for each command of the authority). A single `previous_digest` was rejected: a process that is
several revisions behind would need each intermediate record, so every peer would have to keep them all.

## The key

The signing key is derived from the CA's private key. So the authority has no new secret to back up, an existing cluster already has it, and it rotates with the CA:
`rotate begin --ca` lists both keys, `switch` signs with the next one, and `finish` drops the former. Every operator installs each of those steps already.
The trust anchor is the installed record, which arrives over the same authentic channel as the topology, and whose fingerprint `install` prints. A fetched record cannot introduce a key (R2).

## Distribution

`bulwark install` writes `cluster-record.json` beside `topology.json`. A process keeps its newest record in `data/cluster-record.json`, since its own directory can be read-only.
That copy also names the data directory's cluster: a process refuses another cluster's directory. At its start it takes the newer of the two.

Every process exchanges its `RecordId` with one replica of each of its shards twice a second, in turn, and the side that is behind gets the record. Any replica answers, with or without a leader.
Agents connect the shards. So a record takes effect once any one running process has installed it. Addresses, TLS keys, sealing keys, verifying keys, the borrower ID format and policy files
come from installed files only.

The transport's handshake names the cluster ID, and a replica's name has its shard. The epoch is named by each replication message, and through the `RecordId` by each request of a bank.
It cannot be a condition of the connection, over which the side that is behind must fetch the record.

## A shard's revision

The leader logs `SetRecord` before it uses a record. The state machine ignores one that is no successor of the logged one, so the revision never decreases within an epoch. A replica's
process also takes the logged record, if that is newer. Every request of a bank names the agent's `RecordId`:

| The named record is | The leader |
|---|---|
| The logged one, or an ancestor | Serves it. Routing refuses a key whose slot has moved since that revision. |
| Newer, and the process has it | Logs it, and then serves |
| Newer, and unknown | Answers `RecordMismatch`. The agent sends the record, and repeats the request. |
| On another branch, or abandoned | Answers `RecordMismatch` until the agent has a successor |

A rule that must hold at a job's position in the log (the slot's owner) is checked by the state machine, against the logged record. A job keeps the revision of its admission, which
decides whether a retired key still counts for it.

## Forks

An authority whose directory was rolled back signs a second record with a used revision. `install` refuses it where the other branch is installed, no process that holds the other
branch accepts it (R1), and a shard rejects requests from the other branch (R4). So a fork costs availability, and gives no key two jobs: a new owner admits a key only after the previous owner has logged that same move.
`authority resync --bundle DIR` continues from any operator's copy of the newest bundle, and lists the authority's own branch in `abandoned_records`. A holder of such a record accepts the result only if
the histories still only grow. So an abandoned fee change is repaired, and an abandoned slot move that a shard has logged is not.

## Epochs

A shard starts in epoch 0, also an adopted one, whose log keeps the `recovery_id` of earlier recoveries. An operator's consent first makes the replica leave its epoch durably, and then signs the cluster,
the shard, the next epoch and the copy. The authority appends a `Recovery` with three consents to one copy. Any majority of the former epoch includes a replica that has left, so that epoch commits nothing more.
A replica enters an epoch only with consents that verify under its installed topology (R5). It starts under a record with that epoch, which has every earlier slot move, member, policy and retirement: a restore rolls none of them back.

## Slots, policies and keys

- The owners of a key are a pure function of the record. An agent asks each previous owner before it submits to the present one. By R4, "absent" from a previous owner is final.
- The version of a policy in force is the record's. A contributor still refuses a policy file that it has not installed.
- A bank's key counts for a job exactly if the job's revision precedes the key's retirement.
- A recorded group key never changes, and a shard registers no other.

## Members

```rust
pub struct Member { pub role: MemberRole, pub lender_from: u64, pub lender_until: u64 }
pub enum MemberRole { Lender, InquiryOnly(NoBookStatement), Inactive }
```

`authority add` puts a bank into the topology only. It is not asked and cannot submit, so operators install at any pace. `authority activate` makes it a lender.
A `NoBookStatement` is the bank's signature of the cluster ID, its number and its revision. It counts only if that revision is at least `lender_from`, so it cannot be replayed after the bank has become a lender.

With each record, a shard logs `approved_revision`: the highest revision that three of its replicas' operators have *installed*. It asks every lender, and every former lender until
`approved_revision` reaches `lender_until`, or the bank's statement verifies under the installed topology. A successor cannot drop a member or backdate `lender_until`.
A restore can only lower `approved_revision`, which asks more banks until the next poll. One replica sufficed at 1ae7cd0; that was rejected because the authority may operate one.
`authority deactivate` ends a membership and leaves the bank connected, so that no check fails while operators install it. `authority remove` also drops it from the topology.

A shorter retention deletes jobs only once the leader's installed topology has it too, as before.

## Adoption

`bulwark authority adopt --directory authority SHARD=DIR...` takes a stopped replica's data directory, or a backup, of each shard. It replays them, and publishes the first record with all banks as lenders,
the logged forwarding rules as the slot table's first moves, the policies in force and the group keys. A shard does not log a first record that lacks one of its own rules or policy versions, or contradicts one of its group keys,
so an outdated or foreign copy stops that shard and loses nothing. `up` runs the command on a directory without a record. A process without a record does not start, and names the command.

## Commands

| Command | Record |
|---|---|
| `authority create`, `init`, `up`; `authority adopt` | The first |
| `authority activate BANK [--inquiry-only STATEMENT]`, `deactivate`, `remove`; `bulwark declare-no-book` | `members` |
| `authority rebalance` | `slots` |
| `authority activate-policy` | `policies` |
| `ledger inspect`, `ledger consent`, `authority recover-shard` | `recoveries` |
| `authority rotate`, `replace` | `bank_keys`, `authority_keys` |
| `authority configure`, `drain`, `resume` | `settings`, `draining_groups` |
| `authority resync` | `abandoned_records` |

## Counterexamples to the first draft

Three other models reviewed the design before it was built.

| Run | Consequence | Decision |
|---|---|---|
| A restored log has revision 5, a slot moved in 7, and an agent still names 5. The draft served every ancestor of the logged record. | A second job | The leader logs its own process's record before every request of a bank |
| A request names an abandoned record, whose slot move only the target has logged | A second job | An abandoned record is no ancestor |
| A key is routed under revision 4, its slot leaves and returns, and the request is sent under 6 | A second job | A submission carries the revision of its route, apart from the `RecordId` |
| A fork gives one epoch number two copies | Mixed logs | An epoch's identity includes the digest of its declaration |
| The authority records a group key that it knows | Forged receipts | The authority's word alone puts no key into the key set |
| Adoption reads an outdated copy, the shard refuses the record, and the cluster ID is already on every disk | No way to start | `adopt` can be repeated, and then publishes a successor |
| A restored shard of 1ae7cd0 lacks its rule, which only the target has | Hidden jobs | Adoption adds the targets' copies, and refuses a shard with jobs that no rule reaches |
| An outdated copy has a lower policy version | A replaced policy in force | The shard refuses that record too |
| The leader validates a job, and logs an activation before it | A verdict without the new lender | The state machine checks the asked banks |
| A restored or new log lacks the approval of an old removal | Incomplete verdicts until the next poll | The leader asks a majority for their revisions before it logs a record |
| The authority alone lowers the clock-skew bound, or allows named contributors | A late success; an omitted bank | The larger of the record's and the installed bound counts, and contributors enforce their installed setting |
| `activate` precedes an operator's installation | 503 at that operator's agent | Not deferred by the shard, which would be an inference again. The new agent is ready exactly when the activation is safe, and names the processes that it awaits. `activate` checks that in a saved status. |
| The first record omits a logged member | The authority removes a lender | Accepted: no replica starts until its operator has installed that record, which is the consent |

## Measurements

`benchmarks/bank_join.py` added bank 61 at 20 checks/s, with each revision installed over 20 s: 975 of 975 checks were approved at their first attempt. At 1ae7cd0, the documented order made every check incomplete from the first replica's installation until the bank ran.
A second run, with the check of `--status`, gave 849 of 849.

`mixed_changes` ran seeds 1 to 11 on real processes: 44 recoveries and 8,210 keys, with no second result, no second job and no unannounced loss. The restores announced and lost 2,871 jobs.
With `skip-earlier-shard.patch` it fails, with six jobs too many.

A wrong guess: the first `resync` kept the newest branch's `lender_until`. Holders of the abandoned branch refused it, rightly, since their installations would have counted as the approval of a removal that they had never seen. It now dates such a change at its own revision.
