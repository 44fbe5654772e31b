# A new leader overfilled its window, and refused a small bank (partly open)

**Found by** CI: `overload_of_faster_ledger_links_is_refused` failed after unrelated commits had shifted the simulated run.

**Symptom.** At four times the capacity, the full link makes the leader hand over. Its successor started 128 rows in 300 ms and then none for 600 ms, and six checks of a bank within its fair share got 429.

**Cause.** The former leader's leases entered the pipeline at the takeover, so results that came 50 ms later proved four times the real throughput. And an inherited overload counted as a rising load, whose window may grow and is not paced.

**Fix.** The batches of an inherited overload are paced like those of any other.

| Variant | Seeds of that test with such a 429 | Other effects |
|---|---|---|
| None | 0 and 3, of 12 | |
| Pacing, as built | Not seed 0; no other was run | |
| The throughput measured over at least the last delay (a window of 109 rows instead of 283) | 0 and 3, of 6 | In the scheduler's model, 4.9% of the checks beside a dead bank were refused or late instead of 0.2% |
| That throughput, and pacing | 3 and 6, of 12 | The same |
| An inherited overload counts as an overload in every respect | 3, of 6 | A nearly idle shard took its first checks for an overload, and refused one. The test with slower links failed |
| No `TAKEOVER_REQUIRED_MS` | Not seed 0; no other was run | Not examined |

So few seeds do not tell these apart: the pacing answers the cause, but no gain over all seeds is shown. No job expired in any run.

**A wrong guess** was that the requests were held during the handover. The new leader had each within 5 ms.

**Test.** That one. The case was not shown on processes.

**Open.** A new leader's first throughput is still too high, and seed 3 refused checks in every variant that ran it. One likely cause is `TAKEOVER_REQUIRED_MS`, which rows that have waited for the handover no longer meet.
The handover itself gains nothing, since every replica has the same link. Until this is fixed, any change of a message's size can make the test fail again.

**Later.** In [the new window](../admission-latency-and-queue.md), the former leader's leases prove no rate, a new leader spaces its first batches, and the takeover's required times are gone. A full link no longer changes the leader.
