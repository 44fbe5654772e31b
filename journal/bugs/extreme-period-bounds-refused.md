# `decided_before=9999-12-31T23:59:59Z` got 400

**Found by** an independent model tester.

**Symptom.** Listings, exports and statements refused the usual values for an open period: the end of the year 9999, and the start of the year 1.

**Cause.** A bound was parsed as a `jiff::Timestamp`, which ends a day earlier, and then converted to unsigned milliseconds since 1970.

**Fix.** The bound is computed from its date, time and offset. One before 1970 counts as 1970.

**Test.** `a_bound_within_a_millisecond_follows_the_jobs_of_that_millisecond` in `crates/bulwark/tests/cluster/history.rs`.

**Cost.** None.
