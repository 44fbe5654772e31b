# LEAK17: one submitter can flood a bank's lookups

**Found by** a model's review of the code.

**Symptom.** While one bank repeats its requests, another bank's checks get no contribution from the flooded bank.

**Cause.** All submitters share a bank's 16 PostgreSQL connections, and retries cost no budget.

**Fix.** A submitter has at most [12 lookups](lookup-limit-refuses-busy-desk.md) at a time. Its other requests wait, up to their deadlines, and then get `deadline_passed`, which has no
outage statement.

**Test.** `test_retries_of_one_bank_fail_no_check_of_another` in `clients/python/tests/test_postgresql_submitters.py`.

**Two submitters** could still fill the pool, with 4 reserved connections each and 8 shared ones. Each now has one, and all take turns at 11 more. Tests:
`busy_submitter_uses_idle_connections_and_blocks_no_other` and `submitter_takes_turns_with_two_that_flood`.

**Cost.** One submitter gets three quarters of the pool's rate. Sixteen connections cannot be reserved for 60 banks, so five submitters can occupy them all, or fewer whose
lookups are slow enough to be repeated. Another bank's lookup then waits behind at most one of each.
