# HANG27: on a starved agent or host, admitted jobs miss their deadlines

**Found by** a model's measurements.

**Symptom.** With one agent short of CPU time, 98.4 to 100% of the admitted jobs were on time. A running bank was named missing, and banks within their share
were refused.

**Cause.** Not isolated. A submitter's timeout returns its credit while the request still waits in the starved agent.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `test_admitted_jobs_meet_the_default_timeout_on_a_saturated_host` in `tests/known_bugs/test_load.py` is expected to fail. It runs a whole cluster on
one core, where a third of the admitted jobs expired. It does not starve a single agent.
