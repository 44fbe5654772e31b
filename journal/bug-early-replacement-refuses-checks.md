# A bank that only one other bank reaches fails the remaining banks' checks

**Bug.** Open. Found by an independent model tester.

**How it showed.** A replaced agent started when only the replicas and workers had its revision, and was missing from checks. Once one more bank had
installed it, another got 424 for 10 of 10 checks. The four agents without the revision alternated between ready and unready.

**Cause.** One bank's message shows an agent that it is reachable, so the ledger confirms no absence.

**Why it is open.** No fix was tried. The agent would have to count as joining until most banks have its revision. Installing the revision everywhere
before the replacement starts avoids it.

**Test.** `checks_go_ahead_while_one_bank_reaches_a_replaced_agent`, which is expected to fail.
