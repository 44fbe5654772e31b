# After a restore, a check approved a debtor without asking a member bank

**Found by** an independent model tester.

**How it showed.** Two banks joined after a backup, and one replica had a later, unrelated revision. After the restore, a complete, consortium-wide check
approved a debtor of the second bank, which was in neither list of the receipt.

**Cause.** The restored settings lacked both banks, so both were new again. [Banks join one at a time](bug-joining-banks-refuse-all-checks.md), and the first
waited for most agents to install the newest revision, although an earlier one had added it.

**Fix.** The state records the recovery ID under which its settings were logged. If that is outdated, the leader asks its peers for their revisions, defers
no bank, and dates each new one to the first revision after the logged one. A former member then joins with the agents' next reports.

**Test.** `restore_omits_no_bank_that_has_joined_since_the_backup`.

**Cost.** A field of ledger format 4, and one log entry after each recovery. If several banks really are new at a recovery, all are missing at once, which can
refuse checks until they run.

**What remains.** A second model tester showed the reverse case: a bank that really was still joining becomes a member if most agents have any revision
after the backup's. Those that lack its revision then answer 503 until they install it. The log does not say which revision added a bank. Without the
earlier date, a former member would be missing from every check until most agents had installed an unrelated revision.
`restore_makes_no_member_of_a_bank_that_was_still_joining` is expected to fail.
