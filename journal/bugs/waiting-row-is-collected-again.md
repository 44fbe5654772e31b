# A row that waited while 16,384 jobs ended was collected again

**Found by** a model's review of the code, and confirmed on the ledger's state, not on processes.

**Symptom.** At 1,000 jobs/s, a check that waits over 16 s, as for a bank that is down, is refused by the log as a possible duplicate. It is collected again, and may then miss its cut-off.

**Cause.** The state proves that a key has no job only as far back as its `recent_keys` reach. A row kept the sequence number of its lookup however long it waited.

**Fix.** After each quarter of that window, the leader checks the keys of the older waiting rows, and raises their sequence numbers. No apply rule changes.

**Test.** `absence_of_a_key_outlasts_the_recent_keys_if_it_is_checked_again` covers a key that is checked again, one that is not, and one that has ended. No test covers the sequencer's call.

**Cost.** One set of the recent keys for each 4,096 jobs, and only while a row has waited that long.
