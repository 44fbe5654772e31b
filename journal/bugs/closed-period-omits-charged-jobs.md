# An export of a period that had ended omitted jobs of that period

**Found by** an independent model tester.

**Symptom.** During one slow sync on three replicas, an export or statement that was requested after its `decided_before` lacked jobs that later
appeared in that period as charged. `/v1/account` held the fees of jobs past their deadlines.

**Cause.** `decided_at` is the time at which the leader created the deciding entry. Listings waited only for the read index, which heartbeats confirm
while that entry is uncommitted.

**Fix.** A listing commits an entry of its own first, so every entry with an earlier time is applied. A read of the account does so if a tick is due.

**Test.** `listings_and_totals_wait_for_a_decision_whose_commit_is_slow` in `crates/ledger/tests/shard/requests.rs`.

**Cost.** Each page of a listing takes a commit in each shard, instead of a round of heartbeats.
