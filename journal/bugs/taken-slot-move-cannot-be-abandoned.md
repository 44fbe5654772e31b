# A slot move of a rolled-back authority cannot be abandoned (KL9, partly open)

**Found by** a model review of the cluster record.

**Symptom.** A process that holds a slot move or a recovery refuses every `resync` that lacks it. The runbook said to resync onto that branch, which the command refused if the branch was the authority's own, and also after a resync had abandoned it. So its holders stayed apart for good.

**Cause.** `resync` counted an abandoned record as one that the authority continues from, even if its holders refuse the authority's record.

**Fix.** It refuses only a bundle whose holders accept the authority's record. `install` now [sees the fetched record in every layout](commands-miss-overridden-data-directory.md), so a process takes a fork only if the other branch has never reached it.
The runbook has the two resyncs that keep the authority's own move, and `second_resync_keeps_a_slot_move_that_a_process_has_taken` follows them. It failed without the fix.

| Design, none of them built | Why not |
|---|---|
| Let a holder drop the move | The new owner may have admitted keys, whose retries would get a second job at the former owner. A dropped recovery loses its epoch's acknowledged jobs. |
| Copy the move into the other branch | A route and an issued key name a revision. One from the other branch with a later number would count as made after the move. |
| Have `resync` prefer the branch with a move | The authority cannot know whether any process took it, and would silently abandon the other branch's replaced keys. |
| Merge two branches with moves | The slot table is one sequence, and each holder needs its own as a prefix. That takes a new record format and new routing rules. |

**Still open.** Two branches that each have a move, and have each been taken, cannot be joined: `resync_joins_two_branches_that_have_each_moved_slots` is an expected failure. It stops checks, and gives no key two jobs.

**Three lost key files.** No fix exists. Two shares of degree 2 say nothing about the key, which is why two colluding operators cannot sign. Draining the group and adding another restores the capacity, and its receipts keep verifying.
