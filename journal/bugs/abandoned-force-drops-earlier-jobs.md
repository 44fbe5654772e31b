# An abandoned forced recovery dropped jobs that had survived the outage

**Found by** an independent model tester, as a variant of [the loss of later jobs](abandoned-force-drops-later-jobs.md). No release has it.

**Symptom.** Three jobs with a timeout of 60 s were live during an outage. One replica was forced and then stopped. The others recovered without loss,
and answered retries of those jobs with 202. When the forced replica returned, all three read as 404 and got no callback.

**Cause.** The late history dropped every live job that was admitted before its time.

**Fix.** It drops none if the former history has logged the commit of an entry after that time. An entry alone would not suffice, since a cut-off
leader can append one while its log lacks results.

**Test.** `a_recovery_keeps_every_job_if_the_shard_committed_an_entry_after_it_began` in `crates/ledger/tests/state_rules.rs`.

**Cost.** None. The late history had [two further effects](abandoned-force-starts-late-history.md).
