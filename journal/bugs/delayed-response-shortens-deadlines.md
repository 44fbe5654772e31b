# One delayed response shortened the next deadlines (RESULT20)

Found by an independent model tester.

**Symptom.** After 0.6 s of packet loss from the ledger to an agent, that agent's deadlines were a second early for up to 2 s.

**Cause.** The agent kept its estimate of ledger time only inside the sample's interval, and otherwise took the lower end. With the whole delay on the response's
path, a correct estimate lies at the upper end, and a millisecond of rounding put it outside.

**Fix.** An estimate above the interval moves to the upper end, less the shortest round trip seen. Clamping to the upper end itself would let drift make
deadlines late. A first read that takes over 50 ms is repeated, at most twice, since no earlier estimate exists.

**Test.** `delayed_response_corrects_a_late_estimate_only_by_its_error`.

**Cost.** Up to two more reads of the directory when an agent starts.
