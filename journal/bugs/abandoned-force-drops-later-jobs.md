# An abandoned forced recovery dropped a healthy shard's jobs

**Found by** an independent model tester, in the unreleased fix of [RESULT10](restore-expires-success.md).

**Symptom.** During an outage, one replica was forced and then stopped. The other four recovered without it and without loss. When it started again,
80 of 513 and 14 of 172 acknowledged jobs read as 404. Without the command, and with b509b2b, none did.

**Cause.** The forced replica had stored the ballot of a lossy history. That ballot exceeds all others, so the shard took it at the replica's return, and
the history's first entry dropped every live job. A replica that paused in the middle of a forced poll could start such a late history too.

**Fix.** The state machine gets the history's time, and drops only the jobs that were admitted before it. A later job was decided, if at all, by a
majority without a forced floor, whose entries the election keeps. That time is now the start of the poll, so a pause cannot advance it. It is
rounded down to seconds, so a replica starts no history in the first second of its boot; every job of a backup is then earlier.

**Tests.** `a_recovery_keeps_the_jobs_that_were_admitted_after_it_began` in `crates/ledger/tests/state_rules.rs`, and
`a_replica_that_pauses_in_its_forced_poll_starts_no_second_history` in `crates/consensus/tests/simulation/histories.rs`. The simulator's checker
requires that a history which loses entries begins after the last one that it keeps.

**Cost.** A restored shard starts up to 1 s later. A [late history](abandoned-force-starts-late-history.md) costs one election and changes `recovery_id`.
