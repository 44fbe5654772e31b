# DEPLOY11: `inspect` and `restore` succeeded on the wrong directory

**Found by** an independent model tester.

**Symptom.** Under the shipped systemd unit, the runbook's `inspect` called three intact replicas empty, and `restore` filled a new directory beside `node.toml`.

**Cause.** The unit passes `--data-directory`, and only `consent` refused a directory that does not exist.

**Fix.** `inspect`, `consent` and `restore` share that check, and the runbook names the option. A founder's `restore` also needs [the directory of its consent](repeated-restore-restarts-epoch.md).
Another tester then consented for a running replica by naming some other existing directory. So a replica also locks its identity directory, which no option changes, and `consent` needs that lock.

**Test.** `each_consent_permits_one_restore_in_its_own_directory`. Only the tester's script was seen to fail for this cause.

**Cost.** The operator of a lost disk creates the empty directory first.
