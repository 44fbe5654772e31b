# CLIENT17: one long timeout extends every later job's retention

**Found by** an independent model tester.

**Symptom.** With `retention_seconds = 5`, after one check with a timeout of 60 s, every later job stays for over 60 s.

**Cause.** `get_prune_limit` uses the longest timeout of all jobs ever admitted.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `long_timeout_extends_the_retention_of_no_later_job` in `crates/ledger/tests/state_rules.rs` is expected to fail.
