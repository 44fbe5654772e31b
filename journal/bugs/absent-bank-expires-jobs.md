# HANG26: a dead, paused or slow bank costs checks below the capacity

**Found by** a model's measurements.

**Symptom.** 81 to 100% of the admitted jobs succeeded on real processes. In the queueing model, a dead bank at a delay of 900 ms causes 169 refusals and 25
expiries in 14,799 checks.

**Cause.** The checks that wait for the bank reach the ledger beside the new ones, with 0.9 s left. The leader admitted a whole window of 1.2 s whatever a job's time, and assumed that
it overtakes later cut-offs, although a group runs its leases together.

**Fix.** The [proven backlog](cold-shard-admits-too-much.md) is proportional to the job's time, and counts every live job of the next 3 s. With a dead bank at three quarters of the
capacity, every admitted job succeeded in two runs on real processes, and 97.4% with the earlier bound of 1.2 s. Behind a full contributor's link all succeeded too.

**Cost.** 5 to 7% of those runs' checks got 429.

**What remains.** `dead_bank_causes_no_refusal_on_a_slow_network` in `crates/admission/tests/overload/known_bugs.rs` is still expected to fail, with about 50 refusals and 33 expiries. The doubled
rate exceeds the capacity for 2 s. Letting a waiting check resume without a credit gained nothing. Nor did a hold of up to 1.2 s at the leader (46 refusals, 41 expiries), or also measuring the rate
over the busy time (49 and 40). Averaging that rate over 1 s gave 86 and 22.
