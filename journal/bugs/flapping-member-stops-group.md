# One flapping worker stopped its group for good

**Bug.** HANG2, found by an independent model tester.

**How it showed.** After about 75 failed trials of a worker in a crash loop, no job of its group ran again. The other four were ready, and reported a
full stock.

**Cause.** Each trial is a newer epoch. The ledger keeps the newest 64 leased epochs and a member the newest 32, so the main epoch became the one to
be dropped. The coordinator still counted its blocks as a full pool.

**Fix.** The coordinator replaces the main epoch after 16 trials, which is before either limit can reach it.

**Rejected or failed.** Another eviction order in the ledger: `oldest_epoch` is what keeps forgotten blocks from a second lease (P10). Ending the
epoch once the ledger has dropped it: the coordinator learns of that up to 2 s later, and the whole pool is lost.

**Test.** `more_failed_trials_than_the_ledger_has_epochs_stop_no_job`.

**Cost.** One more epoch, and its unfinished batches, for 16 failed trials.
