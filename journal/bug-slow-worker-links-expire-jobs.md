# HANG24: with every worker's link at 100 Mbit/s, admitted jobs expire

**Found by** a model's measurements.

**Symptom.** Under overload on real processes, 86 to 95% of the admitted jobs succeeded.

**Cause.** Not isolated. Earlier runs showed groups that evict their healthy members in turn, when no link carries a batch in time.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `test_admitted_jobs_meet_the_default_timeout_on_a_full_link[worker_links]` in `tests/known_bugs/test_load.py` is expected to fail. One of two runs
showed the bug, and seed 0 of the shard simulator did not.
