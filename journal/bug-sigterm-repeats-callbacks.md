# CLIENT15: SIGTERM of one of two agents repeated the last 5 s of callbacks

**Found by** an independent model tester.

**Symptom.** With an endpoint that took 0.8 s, all 31 recent callbacks were repeated, of which 23 had been delivered before the signal.

**Cause.** The shutdown ended the renewal of the 500 ms lease, and then waited up to 1 s for attempts before it acknowledged anything.

**Fix.** The agent renews the lease until it has acknowledged. An attempt that needs over 1 s more is still abandoned, since new callbacks wait
meanwhile.

**Test.** `sigterm_during_a_slow_callback_repeats_no_delivered_one` in `crates/bulwark/tests/cluster/callbacks.rs`.

**Cost.** With a slow endpoint, the takeover comes up to 0.5 s later.
