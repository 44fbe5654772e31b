# CLIENT3: delivered callbacks stayed in the outbox

**Found by** two independent model testers.

**Symptom.** An endpoint refused every second callback for a while, and then accepted all. Thousands of delivered callbacks stayed pending, and
blocked retention until the agent restarted or the leader changed.

**Cause.** An outbox had at most 4,096 ranges. At that limit the ledger ignored an acknowledgement and still answered `Done`, so the agent forgot it.

**Fix.** The leader logs parameters without that limit. The code for the limit stays, since released logs replay under it.

**Rejected.** Keeping the limit and having the agent read the outbox again would repeat thousands of delivered callbacks for as long as the gaps last.

**Test.** `no_acknowledgement_is_dropped_from_an_outbox_with_many_gaps` in `crates/ledger/tests/shard/outbox.rs`.

**Cost.** Each gap takes two numbers in memory and in the snapshot, with no bound but the number of undelivered callbacks.
