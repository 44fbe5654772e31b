# A heir refused all checks after it had imported a shard whose time led

**Found by** an independent model tester, in the unreleased fix for a request that outlasts a recovery.

**Symptom.** A shard's clocks were an hour ahead for 4 s, and the shard was then removed. Its heir, which had once been recovered, answered every check with 503 for the length of that lead.

**Cause.** The import raised the time from which the heir's history is complete to that of the source. A recovered shard rejects requests from before that time. By reading, any heir also withheld the refunds and free retries of query budgets until then.

**Fix.** The imported jobs have their own bound, since their times are another shard's. `GetHistoryBounds` names the shard whose jobs it concerns. A later recovery of the heir no longer lowers the imported bound either.

**Test.** `time_of_a_source_that_leads_bounds_only_the_imported_history` fails without the fix. The tester's script passes.

**Cost.** One field in the snapshot and one in that request. A bound that 28eb9ef9 has imported stays merged, so such a heir refuses checks after the upgrade for what is left of the lead.
