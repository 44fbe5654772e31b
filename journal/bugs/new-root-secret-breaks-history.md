# RESULT23: after the loss of a root secret, listings answered 500 and a callback changed

**Found by** an independent model tester.

**Symptom.** After `authority replace --accept-data-loss`, any listing, export or statement with one earlier success answered 500, and that job's
callback stayed pending. An earlier failure was delivered again with a wrong `request_key` and no `reference`.

**Cause.** The agent could not tell a job of a lost secret from a fault that it should retry, and only a success checks the derived key.

**Fix.** The authority records the time of such a replacement in the topology. An agent of that bank marks a job `unreadable` if its verdict or its
reference does not open, or if it failed without a reference and its request digest lacks the tag of the new secret. It omits the members that need the secret, and drops the callback, whose body must not
change. Without that record the error stays, since the right secret can still be installed.

**Test.** `jobs_of_a_lost_root_secret_are_listed_as_unreadable` in `crates/bulwark/tests/cluster/history.rs`.

**Cost.** One optional member in the topology, which b509b2b refuses, and one in the job document. If the replacement runs b509b2b, which adds no tag, its
failures without a reference become `unreadable` at its upgrade, and their pending callbacks are dropped.

**Failed attempt.** The first fix compared a failure's time with that of the replacement. The former agent can run later than that, so
`failure_that_the_former_agent_gets_after_its_replacement_has_no_wrong_request_key` got a wrong `request_key`. Rotated secrets already tagged their digests, and now a replacement does too.
