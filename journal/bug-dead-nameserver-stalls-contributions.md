# One bank's silent nameservers make the other banks' checks incomplete

**Found by** an independent model tester.

**Symptom.** With a host name in `callback_url`, four shards and 25 checks/s, the agent had 520 threads after 21 s. It then missed every contribution that needs
a sync.

**Cause.** Each callback attempt runs `getaddrinfo` on Tokio's blocking pool, and its timeout does not free the thread. The syncs of the budget store and the
audit log queue in the same pool.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `test_silent_nameserver_delays_no_contribution` in `tests/known_bugs/test_load.py` is expected to fail. It replaces `getaddrinfo` with a mock that
blocks.
