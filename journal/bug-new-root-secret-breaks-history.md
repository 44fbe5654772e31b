# RESULT23: after the loss of a root secret, listings answered 500 and a callback changed

**Found by** an independent model tester.

**Symptom.** After `authority replace --accept-data-loss`, any listing, export or statement with one earlier success answered 500, and that job's
callback stayed pending. An earlier failure was delivered again with a wrong `request_key` and no `reference`.

**Cause.** The agent could not tell a job of a lost secret from a fault that it should retry, and only a success checks the derived key.

**Fix.** The authority records the time of such a replacement in the topology. An agent of that bank marks a job `unreadable` if its verdict or its
reference does not open, or if it failed before that time. It omits the members that need the secret, and drops the callback, whose body must not
change. Without that record the error stays, since the right secret can still be installed.

**Test.** `jobs_of_a_lost_root_secret_are_listed_as_unreadable` in `crates/bulwark/tests/cluster/history.rs`.

**Cost.** One optional member in the topology, which b509b2b refuses, and one in the job document. A failure without a reference that the former agent
gets after the replacement still has a wrong `request_key`.

`failure_that_the_former_agent_gets_after_its_replacement_has_no_wrong_request_key` shows that, and is expected to fail.
