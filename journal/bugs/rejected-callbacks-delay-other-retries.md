# Beside 16,384 rejected callbacks, another one's retry waited for 5 minutes

**Found by** an independent model tester.

**Symptom.** The endpoint rejected 17,000 callbacks and accepted the others. One of those failed once, and was not retried within 30 s.

**Cause.** When the memory for failed callbacks was full, the newest failure was dropped until the next scan of the outbox.

**Fix.** The callback whose retry is due last is dropped.

**Test.** `single_failure_is_retried_at_once_beside_more_rejected_callbacks_than_fit_in_memory`, which was not run without the fix. The tester's script failed before, and passes.

**Cost.** None known.
