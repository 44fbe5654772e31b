# LEAK13: the response time of retries shows another bank's customers

**Found by** an independent model tester.

**Symptom.** A desk repeats one request at no cost. With a PostgreSQL query that sums installments, the customer was slower in 93 to 100 of 100 pairs. A query
of one table showed no difference.

**Cause.** Each retry reads the source again, and the contributor answers as soon as it has the rows.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `test_response_time_of_a_retry_shows_no_customer` in `clients/python/tests/test_known_bugs.py` is expected to fail. Its query takes 30 ms for each
row, so that 11 retries suffice.
