# Deadlines are too long after the restart of a shard whose time is ahead (open)

Found by an independent model tester, with 2b2fb5bb and d71265b5.

**Symptom.** The replicas' clocks step forward by 120 s and back, and all five restart. For about 2 s, a `timeout_ms` of 3,000 gives deadlines of 3.1 to 3.8 s, and once 6.3 s.

**Cause, from reading.** Ledger time resumes below the agent's estimate, which adds a request's wait for a leader to the response's time. Heartbeats only raise that estimate.

No fix was tried, and it has no test.
