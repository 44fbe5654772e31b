# A key change with one member down made three workers unready

**Bug.** HANG22, found by an independent model tester.

**How it showed.** After a bank was added while one worker was down, three of the other four answered `/readyz` with 503 and no cause, although all
jobs succeeded.

**Cause.** One member can complete a new seed table without the dead one. A table counted as missing if any live member had it, although the others
could not get it and no job used it.

**Fix.** A table is missing only if the member can get it: three live members have it, or one has it and all five are live. `/readyz` names what a
worker waits for.

**Rejected or failed.** Requiring three holders only: three members that lost their files at once would be ready while jobs wait for the table.

**Test.** `members_stay_ready_after_a_key_change_while_another_is_dead`.

**Cost.** None.
