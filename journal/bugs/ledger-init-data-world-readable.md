# LEAK16: `ledger init` leaves a replica's data readable by every local user

**Found by** an independent model tester.

**Symptom.** Under a umask of 022, `data/` has mode 0755 and the log 0644.

**Cause.** `initialize` creates the directory with the default mode, and `node` restricts only a directory that it creates itself.

**Fix.** `ledger init` and every process create the data directory through one function, with mode 0700. It also takes other users' access from an
existing directory, such as one that b509b2b initialized. Group access stays, since an operator may have granted it. If another user owns the directory, the mode
cannot be changed, and the process logs a warning.

**Test.** `data_directory_is_private` in `crates/bulwark/tests/cluster/commands.rs`.

**Cost.** A directory with mode 1777 is refused. The first version of the fix changed its mode, which an independent model tester noted would
lock other users out of `/tmp`.
