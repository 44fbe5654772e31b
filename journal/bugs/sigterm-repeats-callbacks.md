# CLIENT15: SIGTERM of one of two agents repeated the last 5 s of callbacks

**Found by** an independent model tester.

**Symptom.** With an endpoint that took 0.8 s, all 31 recent callbacks were repeated, of which 23 had been delivered before the signal.

**Cause.** The shutdown ended the renewal of the 500 ms lease, and then waited up to 1 s for attempts before it acknowledged anything.

**Fix.** The agent renews the lease until it has acknowledged. It tells its siblings which attempts are in progress, releases the lease, and
continues those attempts until 9.5 s after the signal. It acknowledges each at once, and closes its query budget meanwhile. The siblings skip these callbacks
for 10 s, or until the agent reports a failure.

**Failed attempts.** The first fix abandoned such attempts, so they repeated. The second kept the lease for 1 s and reported no failure. With a slow
endpoint, another model tester then measured first attempts after up to 4.8 s and retries after 6.9 s. The same run now gives 0.02 s and 0.4 s. The third
waited 6 s, since the rest of the shutdown followed it, so a slower attempt still repeated.

**Test.** `sigterm_during_a_slow_callback_repeats_no_delivered_one` in `crates/bulwark/tests/cluster/callbacks.rs`, with attempts of 8 s.

**Cost.** The stop takes up to 8.5 s longer. One request of wire version 5.

**No complete fix exists.** An endpoint may answer 10 s after an attempt that began at the signal, and the process must have exited by then. So an answer in the
last 0.5 s, which is left for the exit, counts as a timeout and is retried.
`callback_that_is_answered_15_seconds_after_a_sigterm_does_not_repeat` is expected to fail.
