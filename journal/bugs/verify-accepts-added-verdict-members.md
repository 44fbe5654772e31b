# RESULT22: the verifiers accepted additions that they did not name

**Found by** an independent model tester.

**Symptom.** `bulwark verify` exited 0, and named nothing as unsigned, for `"Approved": true` within `verdict`, a member within `policy`, a second
`verdict`, and an expired job with a charged fee. `verify_job` also missed added top-level members.

**Cause.** The command parsed the file into a map, which drops repeats, and listed only top-level names. `Job.from_document` dropped unknown members.

**Fix.** The command parses the text itself as a job document, which refuses repeats. Both verifiers name unknown members by path, and refuse an
unknown member of the request. `verify_job` takes a parsed document, so it verifies the one `verdict` that its caller also sees.

**Test.** `test_both_verifiers_name_every_added_member` in `clients/python/tests/test_receipts.py`, and
`a_check_is_submitted_read_and_verified_from_the_shell` in `crates/bulwark/tests/cluster/shell.rs`, whose expired job had a charged fee.

**Cost.** `Job` has one more attribute.
