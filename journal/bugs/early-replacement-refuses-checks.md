# A bank that only one other bank reaches fails the remaining banks' checks

**Bug.** Partly open. Found by an independent model tester.

**How it showed.** A replaced agent started when only the replicas and workers had its revision, and was missing from checks. Once one more bank had
installed it, another got 424 for 10 of 10 checks. The four agents without the revision alternated between ready and unready.

**Cause.** One bank's message shows an agent that it is reachable, so the ledger confirms no absence.

**Fix.** An agent that has had no connection to most running banks for 2 s acts like a joining one. It reports an unbounded delay, and signs an outage
statement for the banks that do reach it, so no submitter has a choice. At least three banks must be disconnected, since two may collude.

**Test.** `checks_go_ahead_while_one_bank_reaches_a_replaced_agent` and `isolation_needs_a_majority_of_more_banks_than_may_collude`.

**Cost.** The banks that do reach such an agent get incomplete verdicts, where they got complete ones.
The others still get 424 until it is isolated, as after a bank's death. A check that began at the agent's start got it after 2.3 s in 10 of 10 runs with five banks,
and all later ones got 202. The test waits for that first 202.

**Open.** A minority that lacks the revision, or one bank behind a firewall, still gets 424. To every other process, a submitter that cannot connect looks the same
as one that drops its own packets to leave a bank out, which the ledger must refuse. Relaying the request would need signed, end-to-end encrypted requests,
and could not help a bank that lacks the other's key. `checks_go_ahead_at_the_last_bank_that_lacks_a_replaced_agent` is expected to fail.
With batches the leader asks the banks, and a submitter that lacks the new key gets 503 instead.
