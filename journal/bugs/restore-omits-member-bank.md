# After a restore, a check approved a debtor without asking a member bank

**Found by** an independent model tester.

**How it showed.** Two banks joined after a backup, and one replica had a later, unrelated revision. After the restore, a complete, consortium-wide check
approved a debtor of the second bank, which was in neither list of the receipt.

**Cause.** The restored settings lacked both banks, so both were new again. [Banks join one at a time](joining-banks-refuse-all-checks.md), and the first
waited for most agents to install the newest revision, although an earlier one had added it.

**Fix.** The state records the recovery ID under which its settings were logged. If that is outdated, the leader asks its peers for their revisions, and defers
no bank. An agent whose earlier revision lists a joining bank too says so. A former member then joins with the agents' next reports.

**Failed attempt.** The first fix dated each new bank to the first revision after the logged one. A second model tester showed the reverse case: a bank that really was
still joining became a member if most agents had any revision after the backup's, and those that lacked it answered 503.

**Regressions.** A third model tester showed that a returning bank became a member too early, which failed checks: agents reported its entry from before the
removal, and the leader kept reports about its former addition. A report now has the entry's TLS key digests, and counts only if the leader accepts one of them or
records a later replacement. It is stored with the joining revision. A former member therefore stays joining while most agents lack every revision of its
key's rotation. An entry from before a removal still counts if the bank was replaced since, or the leader's own topology precedes the removal:
`entry_from_before_a_removal_does_not_count_after_a_replacement` is expected to fail.

**Tests.** `earlier_entry_counts_for_a_rotated_or_replaced_key_and_not_for_a_returning_bank`, `report_of_a_known_bank_does_not_count_for_its_later_return`,
`restore_omits_no_bank_that_has_joined_since_the_backup`, `restore_makes_no_member_of_a_bank_that_was_still_joining`, and on real processes
`a_restore_keeps_a_member_bank_a_member_and_a_joining_bank_joining`.

**Cost.** A field of ledger format 4, one log entry after each recovery, and one request of wire version 5. If several banks really are new at a recovery, all are missing at once, which can
refuse checks until they run.
