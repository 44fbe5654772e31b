# CLIENT15: SIGTERM of one of two agents repeated the last 5 s of callbacks

**Found by** an independent model tester.

**Symptom.** With an endpoint that took 0.8 s, all 31 recent callbacks were repeated, of which 23 had been delivered before the signal.

**Cause.** The shutdown ended the renewal of the 500 ms lease, and then waited up to 1 s for attempts before it acknowledged anything.

**Fix.** The agent renews the lease until it has acknowledged. After 1 s it tells its siblings which attempts are still in progress, releases
the lease, and continues those attempts for 5 s. The siblings skip these callbacks, and read the outbox again after 7 s. The first fix abandoned such attempts, so they repeated.

**Test.** `sigterm_during_a_slow_callback_repeats_no_delivered_one` in `crates/bulwark/tests/cluster/callbacks.rs`.

**Cost.** With a slow endpoint, the takeover comes up to 0.5 s later.
The stop takes up to 5 s longer, and a callback that fails in that time is retried up to 7 s late.
One request of wire version 5. A still slower attempt repeats, since a process must stop within 10 s.
