# LOSS15: a flipped bit in a manifest aborted every start

Found by an independent model tester.

**How it showed.** An agent or a replica died of SIGABRT with "level count should be 7".

**Cause.** The library asserts on a manifest that it has not verified. No checksum covers the sequence number of a journal record, and one with its
top bit set panics at the next write.

**Fix.** The budget store uses the same `check_database_files` as the ledger, and refuses a sequence number in the reserved half.

**Tests.** `no_flipped_bit_in_a_manifest_panics`, and bit 63 in `no_wrong_sequence_number_in_the_journal_restores_a_query`. Both fail without the fix.

**Other attempts.** The test of bit 63 first passed without the fix, since an exhausted budget commits nothing. It now commits after each damage.

**Cost.** None measured.
