# The agent returned to a restarted former primary

BOOK7, found by an independent model tester.

**Symptom.** After a failover, the former primary started again. The agent left the promoted server for it, and approved the debtors booked since.

**Cause.** The health check preferred the first host, and a primary needed no evidence of being current.

**Fix.** Each transaction reads the system identifier and the timeline. The health check stores the newest timeline before any lookup uses it, and no
earlier one is used again. Two running primaries are an outage, since the bank's applications can write to either.

**Rejected.** Always using the highest timeline: a standby that is promoted for a drill would replace the real primary. So a promotion beside a
running primary is stored as ambiguous, until every host answers and one primary is left.

**Test.** `test_former_primary_is_never_used_again` and `test_standby_that_is_promoted_beside_its_primary_is_not_used`, in
`clients/python/tests/test_postgresql_currency.py`.

**Cost.** A new file, `postgresql-timelines.json`. A promoted server is used from the next health check on, 1 to about 4 s later, and its standbys
from their next restartpoint. An unfenced failover needs an operator.
