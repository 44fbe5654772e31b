# An agent stopped answering for one shard

**Symptom.** `recoveries_among_random_changes_lose_only_what_they_announce` failed once in three runs on a loaded host: a key had no job for 90 s.

**Wrong guesses.** No "request received" line followed the first attempt, so we looked for a permanent error before that line: the route, the secret's verification, a borrower ID that is refused. A lost job was not ruled out.
But the client's timeout is also 90 s, so one request that never ends looks the same. The files showed it: one agent's `seen-entry-2.v1` was last written at the moment of its last request, while all others were written until the end.

**Cause.** Callers took a fair asynchronous mutex to write the seen-entry file. A submission polled a lookup in a `select!`, the lookup queued for the mutex, and another branch won. The lookup stayed alive and unpolled, was given the
mutex, and never released it. Every later result of that shard waited for it. No job was lost, but the agent needed a restart.

**Fix.** One task owns the file, and callers watch what it has synced. A suspended caller holds nothing. Dropping the lookup sooner would have fixed one caller of many.

The same change makes a failed read or write an error. It only logged a warning before, so an agent with a broken disk could pass on a result, restart, and then accept a rolled-back shard's second result.
The cost is that such an agent returns no result until its disk is repaired; its sibling still does.

**A second hole.** `a_later_entry_at_the_same_position_hides_no_loss` failed once as well. By reading: a new leader serves once Raft's blank entry is applied, and the gap between two terms is recorded with its first
own entry. In between, the shard accepted a lost entry whose position it had reused. An entry with a time after the last applied one now counts as lost too.
