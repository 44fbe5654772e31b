# A request to an excluded replica kept the leader from purging its log

**Found by** `slow_and_dead_followers_do_not_fill_the_log`, after a change of the leader's timeouts had moved its schedule.

**Symptom.** Two seconds after a dead follower's exclusion, writes stopped for 224 to 380 ms, in three of eight seeds. The test's `max_log_bytes` is 200 kB; the default of 512 MiB would take 250 MB/s.

**Cause.** A request to an excluded replica waits up to 2 s for the readmission, and Raft purges no entry that a request still has to send. Only after that wait did the leader check whether the request held up a purge.

**Fix.** The wait ends as soon as it does.

**Test.** That one, whose seed failed without the fix. With it, no gap in twelve seeds exceeded 63 ms.
