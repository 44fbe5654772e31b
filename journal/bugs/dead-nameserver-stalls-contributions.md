# One bank's silent nameservers make the other banks' checks incomplete

**Found by** an independent model tester.

**Symptom.** With a host name in `callback_url`, four shards and 25 checks/s, the agent had 520 threads after 21 s. It then missed every contribution that needs
a sync.

**Cause.** Each callback attempt runs `getaddrinfo` on Tokio's blocking pool, and its timeout does not free the thread. The syncs of the budget store and the
audit log queue in the same pool.

**Fix.** Callbacks use the transport's resolver, which has one thread of its own for each name, and keeps the last addresses. PostgreSQL connections still
resolve on the blocking pool, but a bank whose source does not resolve is missing anyway.

**Test.** `test_silent_nameserver_blocks_no_thread_for_each_attempt` in `tests/test_callbacks.py`.

**Cost.** A result, also a failure, is reused for 1 s.
