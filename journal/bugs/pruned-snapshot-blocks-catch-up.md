# LOSS21: retention made a snapshot uninstallable

Found by an independent model tester.

**How it showed.** With a retention below 30 s, a returning follower failed to install the snapshot hundreds of times, and reported ready meanwhile.

**Cause.** The leader omitted entries that it had pruned since the snapshot, and an empty answer is an error. Readiness does not compare the log with
the leader's.

**Fix.** The leader keeps and serves every entry of its saved snapshot; see `pruned-gap-destroys-survivor.md`. The readiness of a follower that is
behind is part of HANG10.

**Tests.** `an_undamaged_store_has_every_entry_of_its_snapshot` transfers snapshots after later `Prune` commands.

**Cost.** That of LOSS7.
