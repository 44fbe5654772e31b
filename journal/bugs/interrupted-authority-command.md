# DEPLOY9: an interrupted authority command could be neither repeated nor installed

**Found by** an independent model tester.

**Symptom.** After a kill or a full disk between the record and the topology, the repeat found its change already made, and `install` refused the bundle.

**Cause.** A revision was five or more files, replaced one after another.

**Fix.** All new contents go into one pending file first. Each command finishes that file under the directory's lock before it reads anything. Exchanging whole directories would have broken operators' links and mounts of `public/`, and would not cover `ca-key.pem`.

**Test.** `test_killed_command_takes_effect_wholly_or_not_at_all`, which kills five commands at each of their syncs.

**Cost.** The repeat of a command that had committed prints the finished revision, and can then exit with 1, since its change is made.
