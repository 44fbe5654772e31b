# CLIENT1: bulk redelivery made statements, exports and the feed answer 503

**Found by** an independent model tester.

**Symptom.** After 500,000 redeliveries, the history of 501 jobs could not be read, and abandoned scans kept the leader busy.

**Cause.** A redelivery is an entry in its bank's sequence. One ledger request skipped all of them, at worst with one read for each, and exceeded the
agent's timeout. The cursor advanced only by returned jobs.

**Fix.** A new request stops after about 4,096 skipped entries, and returns its position. The agent continues from there until the page is full or the
period has ended, and the cursor passes the skipped entries.

**Test.** `a_cursor_passes_a_run_of_redeliveries_that_takes_several_ledger_requests` in `crates/bulwark/tests/cluster/history.rs`.

**Cost.** One request of wire version 5. The page that crosses such a run still takes time in proportion to it.
