# Each snapshot stopped the submissions on a slow disk

**Symptom.** With every replica's disk capped at 10 operations a second, the leader logged `is_store_stalled: true` and handed over, although no follower's disk was better. The elections then took 11 s.

**Cause.** Every submission looks its key up in the terminal store. The library holds a tree's lock while it replaces the manifest, which takes five fsyncs, after each ingestion and each compaction.
With 300 ms for an fsync that is 1.5 s, twice the age at which a read counts as stalled. A follower reads nothing, so it always looks better. The benchmark of slow disks ends before a second snapshot, 30 s after the first.

**Fix.** Point reads use the set of tables that the last write has published, and take no lock of the library. The trees are written only by ingestion, so those tables have every row. A replaced table stays on disk until the next write.
`lookup_does_not_wait_for_a_change_of_the_manifests` holds the locks during a lookup. A search by reference still takes the lock.

**Measured** with `bulwark bench --consortium-wide --groups 3 --banks 10 --rate 30 --duration 50`, and 300 ms for each fsync of all replicas from second 8 on, side by side, once.
At 14a5e2de, 57% of the checks were on time: all until the snapshot at second 29, and three from second 30 on. With the fix, all 1,440 were, with a p99 of 2.1 s.

| Option | Why not |
|---|---|
| A longer limit for reads | The submissions would still stop |
| A filter of all keys in memory | 30 MB for 25 million jobs, and a scan at each start |
| A snapshot of the library | It takes the same lock for each read |

**Wrong guess.** That the log makes more syncs than it must. It makes one write and one `fdatasync` for all waiting entries.
