# RESULT21: period bounds with microseconds were rounded down

**Found by** an independent model tester.

**Symptom.** With daily periods that end at 23:59:59.999999, a job of 23:59:59.999 was in no day's statement.

**Cause.** Parsing truncated every time to milliseconds. So `bulwark verify` also accepted a deadline that was altered by under 1 ms.

**Fix.** Both bounds are rounded up, which is exact for times in whole milliseconds. Any other time with a finer fraction is refused.

**Test.** `a_bound_within_a_millisecond_follows_the_jobs_of_that_millisecond` in `crates/bulwark/tests/cluster/history.rs`.

**Cost.** None.
