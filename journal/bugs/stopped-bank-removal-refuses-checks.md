# Removing a stopped bank refused other banks' checks

**Found by** an independent model tester, who stopped the bank's agent, and installed the removal at the replicas first.

**Symptom.** An agent that lacked the revision answered 503 to the checks of up to 2 s: 16 to 34 of 160 in each of three runs.

**Cause.** The leader stops listing a removed bank as late, while the agent's directory has it for up to 2 s more. A check then waited its whole collection time for the bank,
the ledger rejected its outdated list of banks, and no time was left for a second attempt.

**Fix.** A consortium-wide check whose collection takes over 250 ms keeps the directory that recent, and starts its second attempt once a contributor is no member.

**Failed attempt.** Waiting for the directory until the job's deadline left 9 refusals in 480 checks, but 2 saved jobs expired.

**Test.** `a_check_stops_waiting_for_a_stopped_bank_that_the_replicas_remove` failed before. With 11 banks on real processes, 7 of 160 checks got 503 before the fix, and none in two runs after it.

**Cost.** While collections are slow, an agent reads the directory up to four times a second, as under overload.
