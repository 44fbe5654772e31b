# A refund request links one borrower's jobs

**Found by** an independent model tester, as a lead. It is reproduced at the contributor's interface.

**Symptom.** When a budget is exhausted, the contributor asks the leader about exactly that budget's unsettled jobs. The leader learns that they and the waiting check concern one borrower. It learns no ID or amount.

**Rejected designs.** These were worked through, and not built:

- A request for each job has the same timing, and links them too.
- Random other jobs as cover differ between the contributors, so the intersection of two requests removes them.
- Settling every charge after its deadline hides all links. It costs each contributor a second record for every check, and the leader a lookup for each bank and check, 60 times the rate of checks.

**Failed attempt.** Commit e3dfb9f9 asked about all of the submitter's unsettled charges at once, in the order of their job IDs, and passed the test below. After 100 other checks, one exhausted budget then asked about 103 jobs instead of 3, while its check waited.
That request settled them all, so the next exhausted budget again asked about exactly its own 3 jobs. Cover that is not settled instead makes each request as long as the submitter's checks of 30 days. It was reverted.

**Test.** `refund_request_does_not_single_out_the_jobs_of_one_borrower` is expected to fail.
