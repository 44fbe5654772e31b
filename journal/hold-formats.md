# Stored formats of holds, the second budget and sibling fences

On paper. Only a charge's attempt and recovery ID, [SIBLING1 and SIBLING2](bug-one-agent-stops-its-sibling.md) are built, in the unreleased version 1.

## Problem

A hold must survive a sole agent's disk, and every agent must count it. Fixed shares cannot divide a hold. The journal has one budget, a fence covers every key (SIBLING1), and a lost share exhausts every budget (SIBLING2).

## Invariants

1. Before any bank is asked, a claim is on its agent's disk and each unfenced sibling's. So the later of two racing checks sees the earlier claim.
2. With a sole agent or a fenced sibling, a shard also stores each change before its job is admitted or its call acknowledged.
3. No lease commits with a position from an agent that may lack an admitted claim. That includes a bank's own check, which has no charge.
4. Merges are idempotent and commutative.
5. No refusal depends on whether a borrower has a hold. No amount or ID is stored in plaintext.

## Journal

Segments and the manifest become version 2. Old variants still decode, as `Exact`, attempt 0 and an unknown recovery ID, which covers no retry.

```rust
enum Record { /* existing */ Changes(Vec<Change>), StateV2(StateV2) }
enum Change { Budget(BudgetKind, BudgetRecordV2), Hold(HoldKey, Hold) }
enum BudgetKind { Exact, Grid }
/// BudgetRecordV2 is BudgetRecord with this charge. Both new fields identify the unit.
struct ChargeV2 { charge: Charge, attempt: u8, recovery_id: Option<u64> }

/// A keyed digest of the hold's ID, under the first root secret.
struct HoldKey([u8; 18]);
struct Hold { claims: BTreeMap<JobId, Claim> }
struct Claim {
    since: Timestamp,      // all three in ledger time, never shifted
    deadline: Timestamp,
    expires_at: Timestamp,
    state: ClaimState,
    payload: Option<Ciphertext>, // dropped only when Closed
}
/// A merge takes the maximum.
enum ClaimState { Pending, Approved, Released, Funded { funded_at: Timestamp }, Closed }
/// Padded hold ID, applicants' IDs and amounts. Authenticates HoldKey, JobId and the times.
struct Ciphertext { secret_fingerprint: u64, nonce: [u8; 24], bytes: Bytes }

struct StateV2 {
    key_fingerprint: Option<u64>,
    budgets: BTreeMap<BudgetKind, BudgetState>,
    sibling_cursors: BTreeMap<u8, Cursor>,
    shard_cursors: BTreeMap<ShardId, HoldCursor>,
    may_lack_holds: bool,
}
struct BudgetState {
    floor: Level,
    pending_floor: Option<Level>,
    sibling_floors: BTreeMap<u8, Level>,
    losses: BTreeMap<(u8, u64), LostShare>, // agent index, random loss ID
}
struct LostShare { level: Level, exhausted_keys: Option<KeyFilter>, is_accepted: bool }
struct HoldCursor { recovery_id: u64, entry_number: u64 }
```

Index kinds 0 and 1 stay readable. Kind 2 is the exact bucket of `ChargeV2`, 3 and 4 the grid's bucket and peak, and 5 a hold. Kind 6 maps an applicant's reduced digest to its `HoldKey`s; it is derived locally. Lookups compare the decrypted IDs, so a change of ID schemes hides nothing.

All grid policies share one bucket, which a change of `position_grid` does not reset. A joint check's exact charges are in one frame, all or none.

A hold counts the maximum of each amount over its active claims. `Released` needs a `DELETE`, or the ledger's proof with a complete history from `since`. `DELETE` and funding change only the claims that the agent has seen, so an ID can be reused, and funding wins a race. An agent refuses a 33rd active claim; a merge drops none.

Whether a funded claim is booked is decided against the book that supplies the position. `Closed` is written only once that book is exclusive. Its tombstone stays on disk, since an old disk could otherwise restore a claim that never expires. Unfunded claims are deleted after `expires_at`.

## Exchange

```rust
struct ExchangeMessageV2 {
    time: Timestamp,
    sequence: u64,
    unconfirmed_sequence: u64,
    is_catching_up: bool,
    may_lack_holds: bool,
    floors: BTreeMap<BudgetKind, Level>,
    losses: Vec<(BudgetKind, (u8, u64), LostShare)>,
    cursor: Option<Cursor>,
    page: Option<PageV2>, // Page with Vec<Change>, bounded in bytes
}
```

A scan fails on an unknown kind, which `from_entry` skips today. The new formats start once all siblings and shards report version 2. `accept-loss` never clears `may_lack_holds` without a separate flag.

## Register

```rust
struct SiblingRegisterV2 {
    version: u64,
    rows: BTreeMap<u8, SiblingRowV2>,
    hold_epoch: u64,
    hold_fenced_mask: u8,
}
struct SiblingRowV2 { row: SiblingRow, fenced_keys: Option<KeyFilter> }
/// 1 KiB, four keyed hashes of (BudgetKind, BucketKey). An old fence becomes all ones.
struct KeyFilter(Bytes);
enum RegisterChange { // under expected_version
    SetSequence(u64),
    SetRow(SiblingRowV2),
    AdvanceHoldEpoch { fenced_mask: u8 },
}
struct HoldEpoch { recovery_id: u64, epoch: u64 } // in Vote and the lease command
struct HoldWrite { epoch: HoldEpoch, change: Ciphertext, expires_at: Option<Timestamp> }
```

Shards keep `HoldWrite`s as numbered entries on disk, exempt from retention, under a quota per bank. A claim's write travels in `CheckSubmission`, and commits with the admission, so it adds no round trip. The state machine rejects votes and writes with another epoch or from a fenced agent.

To fence a sibling, to unfence itself alone, or after a lost or outdated disk, an agent advances the epoch in **every** shard, and then reads all their entries. A claim in flight is thus either read or rejected; a rejected one is collected again. An agent can also unfence a sibling that has confirmed its whole journal. With an agent and a shard down, no new fence is possible, and holds get 503.

**SIBLING1.** An agent exceeds its share for a key only once every shard has the key's bits, written while the sibling was `Attached` there. The fenced sibling may detach, and use its share for keys outside that shard's filter. A match is `Refused`, since a submitter can cause it. False matches are 0.2% at 500 keys; a saturated filter is today's outage. An attempt beyond the limit also needs a confirmation or the filter.

**SIBLING2.** The loser records its share, and its registered filter. Each bucket counts that as a `Carried` charge of that agent at the time of the loss: 1 known and 2 lost give 3. Keys in the filter count as exhausted. Buckets record the loss IDs that they have folded.

## Options rejected

| Option | Why |
|---|---|
| A filter for holds | The refusal reveals the hold |
| The budget's fence for holds | A detached agent that crashes cannot be fenced, and SIBLING1 returns |
| Holds only in shards | Every contribution would read every shard |
| A separately draining lost share | Restores faster than the budget's rate |
| Last writer wins | A late release erases a funding |

**Limits.** Replicas see which checks carry a `HoldWrite`, and its expiry. A sole agent that restarts must read every shard to exclude a rollback, so during a shard's outage it cannot contribute, contrary to issue 38. After a recovery, agents write their live holds again.
