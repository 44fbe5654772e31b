# CLIENT17: one long timeout extends every later job's retention

**Found by** an independent model tester.

**Symptom.** With `retention_seconds = 5`, after one check with a timeout of 60 s, every later job stays for over 60 s.

**Cause.** `get_prune_limit` uses the longest timeout of all jobs ever admitted.

**Fix.** The limit is the retention alone. The leader reads the deadlines of the entries that are past it and younger than the longest timeout, and stops
at each bank's first job whose deadline has not passed. A bank's entries are pruned in order, so at first that job still kept its bank's later ones for up to 60 s.
`ExpireEntries` now marks those as absent, in the set that a recovery uses for withdrawn decisions.

**Tests.** `long_timeout_extends_the_retention_of_no_later_job` in `crates/ledger/tests/state_rules.rs`, and
`a_key_that_is_used_again_after_retention_gets_another_job_id` in `crates/bulwark/tests/cluster/retention.rs`, which also checks that the long job stays.
`long_timeout_extends_the_retention_of_no_later_job_of_its_bank` is beside it.

**Cost.** With a retention below the longest timeout, one more read of each entry. The state then holds 8 bytes for each marked job, for at most 60 s.
