# The order of a hold's changes

**Problem.** Independent model testers found 23 bugs in the life of a hold, and none in racing checks. They had five causes. [The design](holds.md) of claims that merge in any order stays: it needs no
single shard or agent, and tells the replicas no verdict. Each cause got one invariant on top of it.

| Cause | Invariant | Where |
|---|---|---|
| A change read one agent's memory, and wrote unconditionally | An agent decides only in a state that has every earlier change of that hold. A delayed request names the revision that it was meant for. | `keeper/changes.rs` |
| Each request placed a claim | A request whose key has a job places none, and the end of a job releases the other claims of its key and body | `submission/claims.rs`, `keeper/outcomes.rs` |
| One book ended a hold for good, on a `loan_id` | A vote counts exactly one of the hold and its loan, judged against the book that it has read | `held_claims.rs`, `keeper/closures.rs` |
| Stored text was parsed again, from a file that could lose its start | A claim stores what no change of schemes alters, and each frame names its predecessor | `applicant.rs`, `file.rs` |
| The timeout that fences an agent also kept it out | An agent stays out only while a sibling that runs would fence it again | `keeper/catch_up.rs` |

## One order without a leader

An attempt registers itself, fetches the hold's changes from every unfenced sibling, and decides in one step. A fetch aborts the receiver's attempts on that hold. Both sides write before they read, as racing checks do,
so one has the other's decision or is aborted. That needs no lease and no stored lock.

A fenced agent can still decide, and its write can arrive late. It confirms nothing, but its change must also lose. So a change's version starts with the sum of all epochs and fences in the register.
Whoever has skipped an agent knows a fence that this agent did not, and has the higher version. No clock is involved.

| Option | Why not |
|---|---|
| A compare-and-swap in the hold's shard | That shard's outage would stop fundings |
| One active agent for each bank | The simplest invariant, but a rewrite of holds and budgets, with a pause at each failover |
| Write, and then read the siblings' states | A deletion that then gets 409 has already stopped counting |
| Ledger time as the version | With skewed shards, a fenced agent's stale deletion could outrank a confirmed funding |
| Fund a pending claim, and close it after its decline | That write would tell the replicas the verdict. The funding waits instead. |
| Count each claim for 1.5 s beyond its expiry, for late fundings | It declines wrongly after every expiry. The funding fails in the last 1.5 s instead. |
| Look a key up only if the agent has a claim of that request | Free for first requests, but a repeat after `ttl_seconds` would count again |
| Drop the fundings of a file that is over a week old | It errs towards approval, and misses a shard that was down for as long |
| Refuse to contribute while a hold's ID is unreadable | An accepted change of schemes would stop all approvals for up to 180 days |

**Wrong guesses.** The first version decided again if its agent had been fenced during the commit. The model found deletions that got 409 after they had released a claim, in 5 of 1,000 runs. That is now 503.
The model's seeds also had no fixed result, since Tokio wakes the receivers of a `watch` channel in a random order. The keeper now uses `Notify`.

## What stays

| Limit | Why |
|---|---|
| A hold is lost with every copy, or missed by an older file while two shards' outages swap | [No process can tell](bugs/single-copy-misses-hold.md#what-stays-and-why) that from a history without the hold |
| After the recovery of a sole shard, a bank waits for each of its agents. An agent without its file waits for every shard. | The silent process can have the only copy of an approved hold, so a vote could approve wrongly |
| A caller without `revision` can change the next hold of its `id` | [Its delayed copy is a valid new request](bugs/late-delete-releases-new-hold.md) |
| A declined claim keeps its entries for its `ttl_seconds` | An earlier removal would tell the replicas the verdict |

## Tests

`crates/holds/tests/holds/model/life_cycle.rs` races checks, repeats, fundings, deletions, delayed copies and bookings on shared holds, with one to three agents and shards. It adds slow disks, emptied files,
one-way cuts and earlier books to the faults of `model.rs`.

Each of seven `tests/mutations/hold-*.patch` reverts one fix. Six failed the model in 12 to 109 of 120 seeds, and a test of their own. The seventh, for slow disks, failed only its own test. It fails 5 of 12 seeds now that each run ends with slow disks
at all agents. The other tests were not run without their fixes; the testers' scripts failed before them, and pass now.

Before the last fix, 16,500 seeds of the two modes gave three failures, all of [one bug](bugs/undone-deletion-leaves-gap.md). After it, the 240 default runs and 400 further seeds pass.
An independent recorder of clients found no violation in two runs under faults, with 4,840 jobs and holds on 60% of the applications. With 109,000 deleted claims, the slowest check at midnight took 0.25 s, as before it.

After the [two steps of a funding](bugs/funding-near-expiry-leaves-gap.md) and the [stored clocks](bugs/gap-revives-expired-holds.md), 700 further seeds passed in each of the model's five modes. The recorder found no violation in one run under faults,
with 1,079 jobs, 267 fundings and a retention of 20 s. The model has no gaps of the clocks, so only `expiries.rs` tests those.

At 2cc4919d, 10,000 seeds passed in each of the four modes. The two later commits change only how the clocks' gaps are closed, and passed 120. The fifth mode is gone, since outcomes no longer depend on the retention.
One patch for each cause failed 10, 109, 22 and 24 of 120 seeds, and 5 of 24. The recorder showed [holds that ended late](bugs/gap-revives-expired-holds.md), and after that fix no violation in two runs with 2,500 jobs, also without its allowance
for a sibling during an outage. Neither run was repeated after the two later commits. The cost of storing every outcome was not measured.

## Cost

`benchmarks/holds_and_reviews.py holds --agents-per-bank 2 --shards 2 --overload-rate 2200` ran alternately on an otherwise idle 32-core AMD EPYC machine, with the profile `simulation`, 60 banks, 16 groups and a 20 ms round trip. Its CPUs waited 1 to 7 s for their host in each run.

| | 28eb9ef9 | d79c74b2 |
|---|---|---|
| Checks/s without holds | 1,062, 1,118, 1,136 | 1,019, 1,061, 1,079 |
| Checks/s with a hold on each | 917, 901, 868 | 818, 803, 801 |
| p50 in ms at 300/s, without | 274, 270, 271 | 264, 259, 258 |
| With holds | 345, 346, 345 | 412, 398, 398 |
| p99, without | 307, 305, 307 | 359, 298, 349 |
| With holds | 382, 381, 397 | 569, 482, 529 |

**With a hold on every check, all fixes together cost 11% of the capacity, 53 ms of p50 and 147 ms of p99.** Two round trips of that are the lookup of the key. Checks without a hold take no new step, but lost 5% of the capacity here, which was not traced. An entry has 320 instead of 288 bytes.
Untried: look the key up while the copy in the second shard is written, if no sibling may read that copy before the lookup has ended.
