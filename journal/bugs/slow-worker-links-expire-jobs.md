# HANG24: with every worker's link at 100 Mbit/s, admitted jobs expire

**Found by** a model's measurements.

**Symptom.** Under overload on real processes, 86 to 95% of the admitted jobs succeeded.

**Causes.** A group reported its production from the times between finished batches. Batches on a full link finish together after seconds, so the leader admitted jobs against a
rate that no longer existed. Also, the queue forms at one link, whose heartbeats are then late, and that healthy member is replaced. This is the contradiction in the manual's claim that overload evicts nobody.

**Fix, of the first cause.** The report uses each batch's age over the batches that ran at its start, and an unfinished batch counts at once.

**Result.** One run before had 94.8% on time. Three after had 100%, 97.6% and 97.7%. In the last, whose logs were read, every expiry followed a replacement.

**What remains.** The replacements. No fix was built: from inside a group, the first of five equal links to fill looks like one slow link.

**Test.** `test_admitted_jobs_meet_the_default_timeout_on_full_worker_links` in `tests/test_load.py` is expected to fail.

## C15: uniformly full links evict healthy members

In a later run of 20 s at 100 Mbit/s, all 738 admitted jobs succeeded and nobody was evicted. Seven simulator seeds at that capacity evicted nobody either.
`uniformly_full_links_evict_nobody` uses 40 Mbit/s with fair queueing, and is expected to fail.

Two signs that a witness's own link is full were compared with simulator traces, and neither was built. The quorum's wait for a batch is 0.4 to 1.3 s on full links, but as long on a network with 1% loss,
where a capped member must still be evicted. The quorum's round trip rises to 130 ms, but a network that slows down everywhere raises it too.
