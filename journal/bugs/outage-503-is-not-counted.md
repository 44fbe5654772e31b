# No metric counted the 503s of an agent that had started during an outage

**Found by** an independent model tester (TOOL7).

**Symptom.** With three replicas of a shard down, a restarted agent answered 503, and `bulwark_agent_submissions_total` stayed at 0. No alert fired, and the dashboard showed 100% on time.

**Cause.** Outcomes were counted where a request goes to its leader. The verification of the root secret comes earlier, and needs the shard after a start.
The 503s of a newer issued key, of an outdated record and of the lookup after an invalid or conflicting request were missed too.

**Fix.** The handler of `POST /v1/checks` counts each 503 that it returns. It reports the count to a shard that answers, so the dashboard shows it during the outage.

**Test.** `test_agent_that_starts_during_an_outage_counts_its_refusals` in `tests/test_submissions.py`, which was an expected failure.

**Cost.** None.
