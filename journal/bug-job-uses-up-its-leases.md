# A valid job uses up its leases, and expires (partly open)

**Bug.** RESULT26, found by an independent model tester.

**How it showed.** Three leases at each candidate, or one that is released as `Unsupported`, can pass in under a second. The job then waits for its
deadline on a healthy cluster.

**Cause.** Each lease needs its own verdict mask, and a job has three for each candidate. Three passing conditions spent them. A member lacked a bank
or a policy. Or the only three readers of a job did not all hold the preferred stock, which every further lease came from too. Or the response with a
lease was overtaken: the coordinator discarded the later responses, but counted their blocks as leased, and so let the members drop the blocks of all
of them. The simulator's failover test showed the last one, as seven `TriplesLost` and 600 ms of delay.

**Fix.** No job is saved unless three members of each candidate [have its keys and policy](revision-agreement.md). Stock on which a lease has failed
is offered after stock that every member holds. The coordinator keeps responses that arrive early, and raises no floor while it lacks a lease.

Three faults in a row at each candidate still expired a job. From version 5, the expiry of a lease lets the candidates repeat their last attempt if no
reporting candidate has one left. The ledger then also ignores a `TriplesLost` release, so that the lease's own expiry is the backoff.

**Wrong guess.** A mask was thought to serve one lease only, since the ledger cannot know whether a lapsed lease opened it. But all leases of a candidate
evaluate the same inputs, and so [open the same value](../docs/threat-model.md#verdict-masks). The simulator now checks that for every mask, and checks fencing by
the signature instead of the attempt.

**Still open.** A release as `Unsupported` is final, also if two members lack a key and the third reader is only paused. Repeating such leases would let a
submitter with a retired key hold slots and use up stock until its deadlines.

**Test.** `crates/worker/tests/lease_attempts.rs`, `from_version_5_the_last_attempt_repeats_once_for_each_lease_duration` and
`a_job_whose_third_reader_has_restarted_gets_blocks_that_this_reader_holds`. `a_job_succeeds_once_its_third_reader_has_returned` is expected to fail.

**Cost.** Members keep used blocks until the missing response has arrived. A job that keeps failing holds a slot, and takes new blocks at each candidate
about every 800 ms, until its deadline.
