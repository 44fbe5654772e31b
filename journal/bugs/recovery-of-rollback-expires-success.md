# A recovery from rolled-back disks gave one job a success and an expiry

**Found by** an independent model tester. It was a regression of the [fix of LEDGER10](intact-recovery-loses-live-jobs.md), and was never released.

**Symptom.** A site was restored from snapshots, and its workers restarted. The agent that had delivered a success was down. After a declared recovery, its sibling delivered an expiry and a refund. 28eb9ef9 answers 410.

**Cause.** A consent called every readable log intact, so the epoch kept the live jobs of a rolled-back copy.

**Fix.** A consent calls its log intact only if the operator passes `--not-rolled-back`. By default the live jobs are lost, as in 28eb9ef9.
Without a running witness, the two histories give the same files and messages, so no default can both keep the jobs and exclude a second result. An option that reports the rollback would be unsafe when forgotten.

**Test.** `a_default_recovery_from_rolled_back_disks_gives_no_second_result`. The tester saw its script fail; this test was not run without the fix.

**Cost.** Without the option, a bank keeps its live jobs only if [all its agents have run throughout](intact-recovery-loses-live-jobs.md), which a later fix added.
