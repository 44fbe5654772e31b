# Moderate load doubled a slow bank's disk delay

Found by an independent model tester. The [single sync](../one-sync.md) of this round had left it.

**Symptom.** One bank's fsync took 700 ms. At 400 checks/s about half of all checks were charged as incomplete, and up to 13% expired. At 100 checks/s all were complete.

**Cause.** A frame has all requests that arrived during the previous sync. One of over 128 KiB, about 500 requests, did not fit a slot, so the head was synced after it. That doubled the next frame too.
The heartbeat reported the result as the bank's own delay, which no load should cause.

**Fix.** A slot has 1 MiB. That is twice what the peak load brings in the second after which a disk cannot vote within the default timeout anyway.

**Test.** `frame_with_a_second_of_the_peak_load_has_a_copy`.

**Cost.** A segment's apparent size grows by 1.75 MiB, all of it holes unless frames were that large. The second sync remains above 4,000 requests in one sync, such as 8,000 checks/s at 500 ms.

**Not chosen.** A slot size for each segment: the change takes a new segment, which is six syncs. A limit on the frame: it caps a slow disk's throughput at 500 requests for each sync.
