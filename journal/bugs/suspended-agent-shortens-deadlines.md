# A suspended agent shortened deadlines

Found by an independent model tester.

**Symptom.** In the 2 s after its host had been suspended for 4 s, an agent answered 40 of 80 checks with 424 `deadline_passed`, and named a healthy bank.
After a suspension of 1 s, 46 of 80 deadlines were 1 s early.

**Cause.** The agent extrapolates ledger time with the monotonic clock, which stops in a suspension, and corrects it every 2 s.

**Fix.** If the wall clock has gained on the monotonic clock since the last directory, a submission waits for a new one.

**Test.** `test_suspended_agent_shortens_no_deadline`.

**Cost.** One read of the directory after a forward step of the wall clock.

**Open.** A pause that stops both clocks leaves no local sign, and has this effect for up to 2 s. That case of the test is expected to fail.
