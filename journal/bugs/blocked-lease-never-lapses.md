# With slow commits, a blocked lease never moved to the other candidate

**Found by** a model's reading of the code, and then shown in the worker tests.

**Symptom.** With leases of 3 s, a group kept a job whose third reader was down, or whose inputs it could not fetch, until the deadline.

**Cause.** The coordinator stopped renewing such a lease for a fixed 1.6 or 1.75 s, and then renewed it to learn whether it had ended. A lease lasts longer than that while
[commits are slow](slow-commits-keep-leases.md).

**Fix.** It does not renew such a lease. The group's record, which it reads every 2 s, shows which leases may have ended, and only those get one renewal.

**Tests.** `a_long_lease_lapses_while_its_inputs_are_missing` and `a_long_lease_lapses_while_its_third_reader_is_down`.

**Cost.** Members keep a lapsed lease's blocks for up to 2.2 s after its end.
