# STALL6: pending checks made an agent take a healthy shard for down

**Found by** an independent model tester, on processes.

**Symptom.** With 16,384 checks waiting for a bank that is down, the agent's reads get 503, and its heartbeats and `/readyz` fail.

**Cause.** A link allows 16,384 open calls, and the leader allows a bank twice as many pending rows. So checks could take every call.

**Fix.** Checks get three quarters of a link's calls. A further one gets 429, after the usual lookup of its key.

**Test.** `checks_that_would_fill_the_link_to_the_leader_get_429`. It was not run without the fix.

**Cost.** An agent has at most 12,288 pending checks at one shard. Reads that wait for a job's result still have no limit of their own.
