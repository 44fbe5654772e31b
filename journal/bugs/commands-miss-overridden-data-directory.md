# Under the systemd unit, `install` accepted a forked bundle

**Found by** an independent model tester (DEPLOY10).

**Symptom.** With `--data-directory`, `install` accepted a second branch of the record. Each process that got it failed `/readyz`, and exited at every start.

**Cause.** Only the process's command line named its data directory. `install` looked for the fetched record under the configured one, and took its absence for a first installation. `declare-no-book`, and the defaults of `adopt` and `--key-set`, had the same mistake, and every other command needed the option again.

**Fix.** A start records its option as the link `data-override` beside `node.toml`, and every command follows it. The unit creates the link itself, since its process cannot write to `/etc`. Rejected: an option for `install`, whose omission would stay silent; asking the admin port, which a stopped process lacks; and a writable `/etc/bulwark`, which holds the trust anchors.

**Test.** `install_refuses_a_fork_of_the_record_in_the_directory_of_the_last_start`, and the test of the recovery runbook, which now runs in that layout. The tester's script showed the bug; the tests were not run without the fix. The unit was not run under systemd.

**Cost.** Operators must install the new unit. A process that cannot write the link, under another supervisor, logs that and runs, and its commands need the option as before.
