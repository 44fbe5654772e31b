# A suspended agent shortened deadlines

Found by an independent model tester.

**Symptom.** In the 2 s after its host had been suspended for 4 s, an agent answered 40 of 80 checks with 424 `deadline_passed`, and named a healthy bank.
After a suspension of 1 s, 46 of 80 deadlines were 1 s early.

**Cause.** The agent extrapolates ledger time with the monotonic clock, which stops in a suspension, and corrects it every 2 s.

**Fix.** If the wall clock has gained on the monotonic clock since the last directory, a submission waits for a new one.

**Test.** `test_suspended_agent_shortens_no_deadline`.

**Cost.** One read of the directory after a forward step of the wall clock.

## A pause that stops both clocks (KD17)

It leaves no local sign, and had this effect for up to 2 s.

**Fix.** Each response to a heartbeat has the ledger's time, and raises an estimate that lags it by over 50 ms. The leader answers a returning agent at once.

**Test.** The same test, with checks from 0.5 s after the pause. It failed without the fix.

**Cost.** 6 bytes in each response.

**Open.** A check that arrives within that round trip still gets the short deadline, and that case of the test is expected to fail. The leader cannot repair it: the submitter's commitments bind the deadline,
and a request that waited at its agent looks the same.
