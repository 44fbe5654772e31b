# An old request readmitted the key of a replaced process

**Bug.** A defect of release b509b2b, found by an independent model tester.

**How it showed.** The manual's `rotate begin requests/*.json` included the request of an earlier rotation, whose process had since been replaced. The
former agent reconnected, and read its successor's verdict.

**Cause.** The authority compared a requested key only with the one in use.

**Fix.** It records each key that a revision retires, and publishes no revision that adds one. `replace` also refuses the request of the process in
place.

**Test.** `no_old_request_readmits_a_retired_key`.

**Cost.** The file `retired-keys.json`. Keys that an earlier release retired are not in it.
