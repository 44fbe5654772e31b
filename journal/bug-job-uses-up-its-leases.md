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

**Still open.** Three faults in a row at each candidate still expire a job, and so does a release because the members' clocks are past the deadline.
The ledger cannot know that a lapsed lease opened no verdict, so it cannot use its mask again; more masks change the sealed input's format. A backoff
between leases was considered and not built: it needs a timer for each job in the replicated state.

A release as `Unsupported` is final, also if two members lack a key and the third reader is only paused. Repeating such leases would let a
submitter with a retired key hold slots and use up stock until its deadlines.

**Failed attempt.** Commit a91e22c repeated a job's last attempt once for each lease duration, until the deadline. The job then succeeded after three
lapsed leases, but all the repeated leases had one verdict mask. The argument was that they evaluate the same inputs, and so open the same value. It was
reverted: a lease's retries must be bounded and back off, and no mask may serve twice. It had to exempt the last attempt from the simulator's check of
that rule, and a job that kept failing took new blocks every 800 ms for up to 60 s.

**Test.** `a_lease_that_arrives_after_a_later_one_still_has_its_blocks` and
`a_job_whose_third_reader_has_restarted_gets_blocks_that_this_reader_holds`. `a_job_succeeds_after_three_leases_have_lapsed` and
`a_job_succeeds_once_its_third_reader_has_returned` are expected to fail.

**Cost.** Members keep used blocks until the missing response has arrived.
