# A standby that was promoted for a drill replaced a current one

A regression from the fix of BOOK7, found by an independent model tester.

**Symptom.** `connection` listed two standbys and no primary. After the second was promoted, the agent left the first for it, and approved new debtors
whom b509b2b declined.

**Cause.** A promotion was ambiguous only if the former primary itself answered.

**Fix.** If a standby of an earlier timeline has a WAL receiver, the promoted host must have a WAL sender, and a WAL position that is not behind the
standby's. Otherwise another primary is running, which is an outage. The receiver's own timeline would be exact, but only `pg_read_all_stats` can read
it.

**Test.** `test_promoted_standby_is_not_used_while_another_follows_the_unlisted_primary`, and
`test_promoted_standby_is_used_beside_the_other_standbys` for an ordinary failover, in `clients/python/tests/test_postgresql_currency.py`.

**Cost.** If a primary dies without closing its connections, the source is out until the other listed standbys are repointed or reach
`wal_receiver_timeout`.

**With no other listed standby**, a drill and a failover look the same. So the agent records which host is the primary, and a promotion is an outage
unless that host is listed: `test_only_listed_standby_is_not_used_after_its_promotion_in_a_drill`. A bank that lists only standbys must now delete the
file of timelines after one of them is promoted.

**While the listed primary is unreachable**, a promotion counts as a failover. The agent kept that decision after the primary answered again. It now stores the
primary's start time, and a former primary that returns with it has run throughout, which is an outage:
`test_primary_that_ran_unreachable_throughout_a_promotion_is_not_ignored`. So a failover that leaves the former primary running needs an operator.

**If that primary has restarted**, two primaries answer. That was an outage only without `lag_query`, although a query that returns 0 on any primary cannot decide between them. It is now one whenever
both pass the check on different timelines of one system: `test_lag_query_does_not_decide_between_a_restarted_primary_and_its_copy`.

**Open.** Until that primary answers, the agent gets the same answers in a drill and in a failover.
`test_drill_that_equals_a_failover_is_refused` is expected to fail. Refusing both would end the automatic failover that the manual promises.
