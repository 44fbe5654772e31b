# An interval counted as a value computed from the ID

A regression from [refusing `LIMIT`](limit-or-max-drops-loans.md), found by an independent model tester.

**Symptom.** A `LIMIT 1` that is the same for all borrowers was refused if its condition had `interval '100 weeks'`.

**Cause.** A plan has `'700 days'`, and a constant that no source has counts as computed from the ID.

**Fix.** Intervals are exempt from that rule.

**Test.** A case of `test_latest_snapshot_needs_no_declaration`, in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** None.
