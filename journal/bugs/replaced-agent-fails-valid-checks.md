# An agent with a new root secret failed valid checks

**Bug.** RESULT7, found by an independent model tester.

**How it showed.** Just after `authority replace --accept-data-loss`, checks ended as `input_invalid` until the workers had reloaded their topologies.

**Cause.** The members derived the keys of the former secret, and took the wrong MAC for an invalid input. A job that was live while its key was
retired ended the same way.

**Fix.** The agent is not ready, and neither submits nor contributes, until the members report its key. Members remember the keys that a revision
retires, and release a job that has them.

They forgot those keys at a restart, so the authority now lists them in `key-history.json`. A revision of a b509b2b authority still relies on their memory.

**Test.** `a_bank_with_a_new_root_secret_is_missing_until_the_workers_have_its_key`, `a_job_that_is_admitted_after_its_key_is_retired_is_released` and
`job_whose_key_is_retired_does_not_fail_after_three_restarts`.

**Cost.** See [the design](../revision-agreement.md). Each retired key of a bank adds one MAC to the check of each of its inputs.

**Jobs that precede the retirement.** Such a job then expired, since a member could not tell it from one that a thief of the key had sealed since. Accepting the key for
one more job timeout would break the promise that `finish` refuses it. A first fix compared the lease's token, which left the jobs that were leased later.
From wire version 5 a lease carries its job's admission time, and a member accepts a retired key for a job that was admitted before it loaded the revision.
Three members whose clocks are ahead accept the key for that much longer. `a_job_that_is_live_while_its_key_is_retired_succeeds` failed without this, and
`a_job_that_is_leased_before_its_key_is_retired_succeeds` checks that a later job is released. On real processes, a job whose workers were paused across `switch` and `finish` expired before, and now succeeds.
It costs 7 bytes in each message with a lease.

**What remains.** A member that has restarted since does not know when it loaded the revision, and refuses the key. Processes of b509b2b send no admission time,
so the token stands in. The job can then expire, which the wait after `switch` avoids.
