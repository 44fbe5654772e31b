# Without a format, other spellings and junk IDs have no debt

BOOK14, found by an independent model tester.

**Symptom.** In a cluster without `borrower_id_format`, `B-2` missed `b-2` in PostgreSQL, and `1002e0` had a budget of its own there. The cells
`b'1002'` and `+0001002.` hid the debt of `1002`. Requests for `b-02` or `unknown` were approved.

**Cause.** Any text can be an ID there, and the manual's rule that PostgreSQL needs a format was not enforced.

**Fix.** A PostgreSQL source is unavailable without a format, and recovers without a restart when one is installed. So is a CSV book, under
`require_id_format`. That defaults to `require_totals`, so trial clusters need no new key, which release b509b2b could not read. A book's `+0001002.` is the
number, and `b'1002'` is refused as damaged. A request for `1002.` is refused, since its audit digest is not that of `1002`.

**Test.** `cells_of_db2_and_python_exports_hide_no_debt_without_a_format`, in `crates/protocol/src/borrower_id/tests.rs`;
`test_source_needs_a_declared_format`, in `clients/python/tests`; `book_needs_a_declared_id_format_under_default_settings`.

**Cost.** A consortium must declare a format before the upgrade.

**Still open.** Where a bank opts out, as in `bulwark up`, `b-02` or `unknown` is approved.
The same request and book are right if that text is a new customer's ID, so only a format can refuse it. `mistyped_id_is_refused_without_a_format` is
the expected failure.
