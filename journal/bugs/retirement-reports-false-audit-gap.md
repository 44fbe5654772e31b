# A retirement makes an intact journal report a gap

**Found by** an independent model tester. It was a regression of [BUDGET11's fix](unstarted-process-cuts-budget.md).

**Symptom.** An agent was paused while a shard was retired into a new one. It then logged a rollback, and `journal export` exited with 1 from then on.

**Cause.** The first read of each shard was compared with the journal's sequence number at the start. The heir had imported the row that this run had written to the retired shard.

**Fix.** An heir's row shows a rollback only if it also exceeds what this run has read in, or sent to, the shards that the heir includes. The run's highest write to *any* shard would be simpler, but would hide a rollback that only a slow shard shows.

**Test.** `heir_shows_a_rollback_only_with_a_sequence_that_this_run_has_not_written`, seen to fail without the fix. The tester's script passes.

**What remains.** The import keeps the higher sequence number of the two rows. So a rollback is missed if only the heir's row showed it, and the agent passes that number at the retired shard before it first reads the heir.
`rollback_that_only_an_heir_shows_outlasts_its_import` is expected to fail.

**Failed attempt.** An agent that raises no row's sequence number until it has read every shard passes that test. But while any shard is down since its start, it then records nothing, and misses a restore in that whole time.
That takes one outage instead of two partitions, so it was not kept. A fix needs the heir's former number in the register, which is a new stored format.
