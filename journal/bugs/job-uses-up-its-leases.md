# A valid job uses up its leases, and expires (partly open)

**Bug.** RESULT26, found by an independent model tester.

**How it showed.** Three leases at each candidate, or one that is released as `Unsupported`, can pass in under a second. The job then waits for its
deadline on a healthy cluster.

**Cause.** Each lease needs its own verdict mask, and a job has three for each candidate. Three passing conditions spent them. A member lacked a bank
or a policy. Or the only three readers of a job did not all hold the preferred stock, which every further lease came from too. Or the response with a
lease was overtaken: the coordinator discarded the later responses, but counted their blocks as leased, and so let the members drop the blocks of all
of them. The simulator's failover test showed the last one, as seven `TriplesLost` and 600 ms of delay.

**Fix.** No job is saved unless three members of each candidate [have its keys and policy](../revision-agreement.md). Stock on which a lease has failed
is offered after stock that every member holds. The coordinator keeps responses that arrive early, and raises no floor while it lacks a lease.

A group's third lease no longer lapses unless another candidate that reports could take the job. It stays one lease, with one token, one range of triples and
one mask, exactly as if its coordinator had renewed it. A coordinator releases a lease as `Unsupported` only if three members say so. If fewer do and it needs a member
that is down, it lets the lease lapse, so the other candidate gets the job, the retries are 800 ms apart, and the last one waits.

A group's third lease was also released as `TriplesLost` when a member that held its blocks was only paused. It now waits for that member in the same way.

**Still open.** A job expires if three members have lost the triples of its last lease too, or if three members' clocks are past the deadline. The ledger cannot
know that such a lease opened no verdict, so a further one needs a fourth mask. Members cannot derive one from the sealed input. A linear combination of their
three shares is not independent of the opened masks. Hashes of their shares lie on no polynomial of degree 2, so two plans would open different values. Neither has the
submitter's commitment, which the receipt signs. More masks change the sealed input, which takes [two releases](../../docs/reference/formats.md#change-a-message).

**Failed attempt.** Commit a91e22c repeated a job's last attempt once for each lease duration, until the deadline. The job then succeeded after three
lapsed leases, but all the repeated leases had one verdict mask. The argument was that they evaluate the same inputs, and so open the same value. It was
reverted: a lease's retries must be bounded and back off, and no mask may serve twice. It had to exempt the last attempt from the simulator's check of
that rule, and a job that kept failing took new blocks every 800 ms for up to 60 s.

**Test.** `a_lease_that_arrives_after_a_later_one_still_has_its_blocks` and
`a_job_whose_third_reader_has_restarted_gets_blocks_that_this_reader_holds`. `a_job_succeeds_after_three_leases_have_lapsed` and
`a_job_succeeds_once_its_third_reader_has_returned` cover the last lease, with `a_last_lease_waits_for_a_paused_member_that_holds_its_triples`. `job_is_leased_after_three_losses_of_triples` is expected to fail.

**Cost.** Members keep used blocks until the missing response has arrived. A last lease holds its slot until the deadline. If two members lack a key, or the blocks of a third lease, while a third member
is down, the other candidate gets the job 800 ms later than before.

## With batches (KD9)

Each lease now has a new mask, so the cause above is gone. The limit stays for another reason: an attempt that may have opened its verdict [discloses one](refunded-job-yields-verdict.md), and contributors grant three beyond any budget.
A release with proof that nothing was opened costs no attempt, and the last attempt waits for a silent group. What is left takes three groups' losses or restarts, each in the middle of one job's evaluation.

A fourth attempt that contributors grant only within the budget would disclose nothing more. It was not built: P1 and the query budget's page say three, and the journal's bound on lost budgets is computed from that number.
The expected failure tested the leases of single jobs, which only old logs have. It now tests batch leases.
