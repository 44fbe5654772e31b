# BUDGET10: after the head is deleted, a full disk exhausts every budget

**Found by** an independent model tester.

**Symptom.** `journal.head` was deleted under a running agent. A disk that was later full for seconds kept the bank missing for 10 days.

**Cause.** The agent kept writing to the unlinked file. Without a head, a frame that ENOSPC has cut short counts as damage.

**Fix.** The maintenance restores the head, as it does the open segment. The head is also written before a segment's first frame.

**Test.** `deleted_head_returns_so_that_a_torn_tail_is_no_loss` failed without the fix.

**Cost.** Two `stat` calls every 500 ms.
