# With 100 calls at a paused agent, the Python client did not ask the next one

**Found by** an independent model tester.

**Symptom.** 100 threads shared one client, and the first agent was paused. `wait_for_job` took 11.5 s, against 1.3 s with 40 threads.

**Cause.** Requests to the first agent stay open, and filled the pool of 100 connections that all agents share.

**Fix.** The pool has no limit on open connections. The number of calling threads bounds them.

**Test.** `test_many_calls_at_a_silent_agent_leave_connections_for_the_next` in `clients/python/tests/test_failover.py`.

**Cost.** None.
