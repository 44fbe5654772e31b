# DEPLOY9: an interrupted authority command could be neither repeated nor installed

**Found by** an independent model tester.

**Symptom.** After a kill or a full disk between the record and the topology, the repeat found its change already made, and `install` refused the bundle.

**Cause.** A revision was five or more files, replaced one after another.

**Fix.** All new contents go into one pending file first. Each command finishes that file under the directory's lock before it reads anything. Exchanging whole directories would have broken operators' links and mounts of `public/`, and would not cover `ca-key.pem`.

**`create`** wrote its key before any transaction, so its repeat refused the directory, and no other command could use it. It now has a marker file from before its first write until after its last. A repeat starts again, and other commands refuse.

**Tests.** `tests/test_authority.py` kills each of the 22 commands at each of its syncs and repeats it, runs each twice, and runs each inside a rotation, a shard's removal and a bank's removal. The case of `create` failed without its fix.

**Not changed.** The repeat of an interrupted `keygen` or `ledger backup` refuses its partial output, which the operator must delete. Neither overwrites a directory that can have keys or the last copy of a shard.

**Cost.** The repeat of a command that had committed prints the finished revision, and can then exit with 1, since its change is made.
