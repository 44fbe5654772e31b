# LEAK17: one submitter can flood a bank's lookups

**Found by** a model's review of the code.

**Symptom.** While one bank repeats its requests, another bank's checks get no contribution from the flooded bank.

**Cause.** All submitters share a bank's 16 PostgreSQL connections, and retries cost no budget.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `test_retries_of_one_bank_fail_no_check_of_another` in `clients/python/tests/test_known_bugs.py` is expected to fail.
