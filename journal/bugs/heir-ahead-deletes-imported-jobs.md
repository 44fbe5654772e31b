# An heir whose ledger time was ahead deleted a removed shard's jobs early

**Found by** an independent model tester.

**Symptom.** Three clocks of a shard were two days ahead for 3 s, and its ledger time stayed ahead. Another shard was later removed into it. The imported jobs read 404 at an age of 15 s of 60, and each retry got a second job.

**Cause.** Retention compared the source's times with a limit in the heir's time.

**Fix.** An imported history ages by the time that already deletes other shards' holds: ledger time less its lead over the clocks, or less its recent unmeasured gaps if those are longer.

**Test.** `a_step_of_the_clocks_ends_no_retention` checks the limit of both kinds of history. The tester saw its script fail.

**Cost.** Imported jobs are deleted later, by as long as the heir has recently been down.
