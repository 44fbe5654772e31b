# An agent that had missed a failover used the former primary

**Found by** an independent model tester.

**Symptom.** A site with the primary and one agent went down, and the standby was promoted. When the site returned and could not reach the new primary, its agent approved a debtor from the former one, although its sibling refused that server.

**Cause.** The newest timeline was only in each agent's own data directory.

**Fix.** Each agent of a bank with several reports its newest timeline to the shards, in the table that already names the followers. A leader counts no vote of an agent while a sibling's timeline is later, and the agent says so in `/readyz`.
That also covers snapshots, whose `as_of` can be the former primary's clock. An entry falls when its agent's file is deleted, so the manual's way to give up a promoted server still works.

**Rejected.** One maximum for the bank needs no merging, but nothing could lower it after a drill.

**Cost.** At least 24 more bytes in a bank's record, in format 6. A sibling that sees a promotion first bars the other until that has seen it too. If the only agent that saw a promoted server is lost, giving that server up needs the agent's replacement.

**Tests.** `agent_that_has_missed_a_failover_is_refused_until_it_has_the_timeline_or_that_is_given_up` and `vote_of_an_agent_that_has_missed_a_failover_never_counts`. I did not run that with the fix disabled. The tester's reproduction now passes.
