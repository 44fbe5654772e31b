# Each write to a former table counted as a damaged index

**Found by** an independent model tester, in a change that was never released.

**Symptom.** After `loans` and `loans_staging` were swapped by renaming, the next load of the staging table made the bank missing from 31 of 32 checks, and the log advised `REINDEX`.

**Cause.** The former table keeps its trigger, and logs keys that the followed table rightly lacks. The agent took a written key without a row as proof of a damaged index. A child table after `NO INHERIT` did the same.

**Fix.** At first the agent looked up no key beside such a table. Now [the log names each row's own table](postgresql-damaged-index.md), so the check stays on.

**Rejected.** Dropping the trigger in `install_triggers()`. Nobody calls that after `NO INHERIT`, and it would lock a table that Bulwark no longer reads.

**Test.** `write_to_a_former_table_needs_no_snapshot`, which I saw fail without the fix.
