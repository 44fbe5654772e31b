# CLIENT16: one rejected callback makes both agents deliver the later ones

**Found by** an independent model tester.

**Symptom.** While the endpoint answered 400 to one job, all 15 later callbacks arrived twice.

**Cause.** Retries of one callback count as failures of the agent's path, so both agents consider themselves unable, and both deliver.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `test_rejected_callback_repeats_no_other_with_two_agents` in `tests/known_bugs/test_load.py` is expected to fail.
