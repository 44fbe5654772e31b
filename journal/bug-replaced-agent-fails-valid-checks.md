# An agent with a new root secret failed valid checks

**Bug.** RESULT7, found by an independent model tester.

**How it showed.** Just after `authority replace --accept-data-loss`, checks ended as `input_invalid` until the workers had reloaded their topologies.

**Cause.** The members derived the keys of the former secret, and took the wrong MAC for an invalid input. A job that was live while its key was
retired ended the same way.

**Fix.** The agent is not ready, and neither submits nor contributes, until the members report its key. Members remember the keys that a revision
retires, and release a job that has them.

They forgot those keys at a restart, so the authority now lists them in `key-history.json`. A revision of a b509b2b authority still relies on their memory.

**Test.** `a_bank_with_a_new_root_secret_is_missing_until_the_workers_have_its_key`, `a_job_whose_key_is_retired_after_its_admission_is_released` and
`job_whose_key_is_retired_does_not_fail_after_three_restarts`.

**Cost.** See [the design](revision-agreement.md). Each retired key of a bank adds one MAC to the check of each of its inputs.

**Leases that precede the retirement.** A fencing token shows when its lease was granted, so a member still accepts a retired key under a token from before it
loaded the revision. `a_job_that_is_leased_before_its_key_is_retired_succeeds` checks that, and that a later lease is released. Three members whose clocks are
ahead accept the key for that much longer.

**Open.** A job that is leased after the retirement expires and is refunded, which the wait after `switch` avoids. A lease does not say when its job was admitted, so a member cannot
tell it from one that a thief of the key has sealed since. Accepting the key for one more job timeout would break the promise that `finish` refuses it. The
admission time would have to be added to the ledger's and the coordinator's lease messages, which was not tried.
`a_job_that_is_live_while_its_key_is_retired_succeeds` is expected to fail.
