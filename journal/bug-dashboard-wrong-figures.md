# CLIENT20: the dashboard shows wrong states and figures

**Found by** an independent model tester.

**Symptom.** It does not name a bank whose book is unusable. After an outage or a pause, the figures of the last minute include older checks. Five retries of
one key count as five incomplete checks, a recovering replica looks like a voter, and p99 stays in a total outage.

**Cause.** The page knows only whether an agent is down. `countRecent` counts a long interval whole. The other causes were not isolated.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `test_a_bank_with_an_unreadable_book_is_named` in `tests/test_dashboard.py` is expected to fail. The other symptoms have no test.
