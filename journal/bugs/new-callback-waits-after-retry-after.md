# CLIENT6: after a `Retry-After` pause, new callbacks wait behind old ones

**Found by** an independent model tester.

**Symptom.** After a pause of 20 s in which 600 jobs ended, a new callback started 10 s late, after about 480 older ones.

**Cause.** The pause is a sleep inside each attempt. The schedule does not know of it, so the waiting callbacks never become backlog.

**Fix.** The dispatcher starts no attempt during a pause, and moves the callbacks that arrive meanwhile to the backlog.

**Test.** `test_new_callback_does_not_wait_for_the_backlog_of_a_pause` in `tests/test_callbacks.py`.

**Cost.** The callbacks of a pause start with the backlog's window of four attempts, which grows to 48.
