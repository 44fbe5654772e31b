# LEAK13: the response time of retries shows another bank's customers

**Found by** an independent model tester.

**Symptom.** A desk repeats one request at no cost. With a PostgreSQL query that sums installments, the customer was slower in 93 to 100 of 100 pairs. A query
of one table showed no difference.

**Cause.** Each retry reads the source again, and the contributor answers as soon as it has the rows.

**Fix.** The store counts the database lookups of each budget that were answered at their real speed. No refund lowers that count. Beyond
`max_query_count`, and for a retry, the answer is padded to a multiple of 300 ms.

| Rejected | Why |
|---|---|
| Reuse a job's position for its retries | It can be outdated, and refunded attempts under new keys are just as free. |
| Pad every lookup | Every check would take 300 ms longer. |
| Pad to the slowest recent lookup | One failover would delay all checks. |

**Tests.** `test_response_time_of_a_retry_shows_no_customer` in `clients/python/tests/test_postgresql_submitters.py`, and
`neither_retries_nor_new_jobs_get_more_unpadded_lookups_than_the_budget`.

**Cost.** At a PostgreSQL source, a retry or a check after refunds takes 300 ms longer, and fails if its timeout has no room for that.

**What remains.** Three samples of each borrower in 30 days. They show a difference of 30 ms; the tester needed over 100 for the measured 0.2 ms. A lookup
also delays concurrent ones, which nothing hides.
