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

**The first three lookups** still showed a difference of 30 ms, and so did the wait of a submitter's next request for a retry's permit. Every answer to another bank is now
padded to a multiple of at least 40 ms after its request, and a retry keeps its permit for a multiple of 40 ms. Tests: `padded_duration_is_a_multiple_of_the_interval` and
`wait_for_a_permit_shows_no_duration_of_an_earlier_lookup`. Cost: up to 40 ms for each check, and at most 300 retries per second for one submitter at one agent.

Keeping the permit of a first lookup too was written and rejected: it limited an honest desk to 300 checks per second.

**What remains.** A lookup of over 40 ms shows in three answers, and in the wait for a permit: `first_answers_show_no_lookup_that_outlasts_the_short_padding` is expected
to fail. A check with the shortest timeout waits 133 ms, so no padding can both answer it and hide a slower lookup. A lookup also delays concurrent ones, which nothing hides.
