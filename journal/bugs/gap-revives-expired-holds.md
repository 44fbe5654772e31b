# A shard's restart or restore revived expired holds

Found by an independent model tester, as two regressions of [the expiry clock](../expiry-clock.md).

**Symptom.** Holds expired while their shard was stopped, and rivals were approved in another shard. After the restart the holds were back, and could be funded. A restore from a backup likewise revived the holds that had expired since.

**Cause.** An agent counted time that the shard later reported as a gap, so a claim's time went backwards. It extrapolated a silent shard's clock without a limit, and a restored shard lacks the intervals that its lost entries had measured.

**Fix.** An agent extrapolates by at most two refresh intervals, so a hold counts through a stop. It also merges each directory's clock with the former one, and closes the gaps over time that it has counted.
Counting the time since a backup as elapsed was rejected: wrong clocks at the restore would end holds and retention early.

**Tests.** `an_extrapolation_ends_while_the_shard_is_silent`, `a_restored_clock_undoes_no_counted_time`, `an_extrapolation_across_a_step_counts_once`. They test new functions, so they were not run without the fix. Both of the tester's scripts pass.

**Open.** The merged clock is only in memory, so an agent that restarts takes the shard's gaps whole. One that starts during a stop judges that shard's claims by the other shards' clocks. A complete fix stores the clocks in the file of holds, and exchanges them between siblings.

**Cost.** Holds end late while an agent is cut from their shard, until it is reachable again.
