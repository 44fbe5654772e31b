# A refund request links one borrower's jobs

**Found by** an independent model tester, as a lead. It is reproduced at the contributor's interface.

**Symptom.** When a budget is exhausted, the contributor asks the leader about exactly that budget's unsettled jobs. The leader learns that they and the waiting check concern one borrower. It learns no ID or amount.

**Not fixed.** These were worked through, and not built:

- A request for each job has the same timing, and links them too.
- Random other jobs as cover differ between the contributors, so the intersection of two requests removes them.
- Settling every charge after its deadline hides all links. It costs each contributor a second record for every check, and the leader a lookup for each bank and check, 60 times the rate of checks.

**Test.** `refund_request_does_not_single_out_the_jobs_of_one_borrower` is expected to fail.
