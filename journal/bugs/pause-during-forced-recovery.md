# LOSS4: a short pause during a forced recovery lost jobs

**Found by** an independent model tester.

**Symptom.** Three disks were lost and all five replicas were forced. The only current replica paused for 3 s, and the shard resumed from an outdated one without
30 acknowledged jobs. The paused replica later hid new jobs too, as in `former-replica-keeps-lost-jobs.md`.

**Cause.** One round of probes with any majority gave a forced floor, and earlier rounds were forgotten.

**Fix.** The floor covers every log reported from the round before the command on, until a second command. A peer counts as absent only after 10 s of silence,
which also covers a pause that began earlier, and a slow boot.

**Rejected.** The timeout alone: a longer pause would still lose jobs that the operator saw on a running replica. The memory alone: it knows nothing of a replica that
has not answered yet.

**Tests.** `a_forced_recovery_waits_for_a_holder_that_pauses_after_the_command`, `a_forced_recovery_waits_for_a_holder_that_boots_slowly` and
`a_second_command_gives_up_a_holder_that_failed_after_the_first` in the replication simulator.

**Cost.** With a replica missing, a forced recovery completes at least 10 s after the others' boot, instead of 2 s.
