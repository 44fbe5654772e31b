# With full ledger links, a bank within its fair share is refused

**Found by** `overload_of_the_ledger_links_is_refused`, which passed at b509b2b.

**Symptom.** At four times the capacity, the small bank gets one refusal.

**Cause.** Not determined. The test passed at cc90781, with b509b2b's workload restored, and failed after the next fixes of workers and replication. The
leader's backlog check ignores a bank's share, which is the likely cause. It passes without 4dc191a and 9b175ac (so with retrying banks), and
without 784abbb, 51b10e1 and 7a9787c, which fix worse bugs.

**Fix.** None yet. The test keeps its seeds and workload, and is expected to fail at that assertion alone.
