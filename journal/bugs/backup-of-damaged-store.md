# LOSS10: a damaged backup destroyed the restored shard

Found by an independent model tester.

**How it showed.** A backup with one flipped bit passed `backup` and `restore`. Each leader of the restored shard then exited at that block, and set
its storage aside.

**Cause.** The backup hashed the bytes that it had copied, and nothing verified the checksums inside them.

**Fix.** Both commands open their copy as a boot does, decode its log, read every block, and find each retained job under each of its keys. A failed
backup leaves its directory empty.

**Tests.** `a_damaged_table_is_neither_backed_up_nor_restored`, with a backup of b509b2b whose hashes certify the damage.

**Cost.** Both commands read the copy about three more times, and the replica stays stopped meanwhile unless a file system snapshot is backed up. Not
measured on a large store.
