# A new leader overfilled its window, and refused a small bank (partly open)

**Found by** CI: `overload_of_faster_ledger_links_is_refused` failed after unrelated commits had shifted the simulated run.

**Symptom.** At four times the capacity, the full link makes the leader hand over. Its successor started 128 rows in 300 ms and then none for 600 ms, and six checks of a bank within its fair share got 429.

**Cause.** The former leader's leases entered the pipeline at the takeover, so results that came 50 ms later proved four times the real throughput. And an inherited overload counted as a rising load, whose window may grow and is not paced.

**Fix.** An inherited overload is an overload, so the first batches are paced.

| Variant | Seeds with such a 429 |
|---|---|
| Neither change | 0 and 3, of 12 |
| The throughput measured over at least the last delay (a window of 109 rows instead of 283) | 0 and 3, of 6 |
| The overload alone, as built | 3, of 6 |
| That throughput, and only the pacing of an overload | 3 and 6, of 12 |
| That throughput, and the overload | 3, of 12 |

So few seeds hardly tell these apart. No job expired in any run, and the goodputs of a seed differ by up to 6% in both directions.
The change of the throughput was dropped, since it also acts without a takeover: in the scheduler's model, 4.9% of the checks beside a dead bank were refused or late instead of 0.2%.

**A wrong guess** was that the requests were held during the handover. The new leader had each within 5 ms.

**Test.** That one. The case was not shown on processes.

**Open.** A new leader's first throughput is still too high. Seed 3 still refuses four checks. The likely cause is `TAKEOVER_REQUIRED_MS`, which rows that have waited for the handover no longer meet. The handover itself gains nothing, since every replica has the same link.
