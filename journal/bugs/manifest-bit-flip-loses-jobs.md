# LOSS2: a flipped bit in a manifest hid finished jobs

Found by an independent model tester.

**How it showed.** A replica with one flipped bit in the job index's manifest became ready, answered 404 as leader, and charged retries again.

**Cause.** lsm-tree 3.1.14 writes the manifest's checksum into `current` and never compares it. It deletes the tables that a damaged manifest omits.

**Fix.** `check_database_files` compares that checksum for every keyspace before the library opens the directory. The replica then rebuilds its store.

**Tests.** `no_flipped_bit_hides_a_job_or_panics` flips a bit in each byte of that manifest, and in samples of all other files. It aborts without the
check.

**Cost.** Four small files are read twice at boot. The check depends on the layout of `current`, which the released directories pin.
