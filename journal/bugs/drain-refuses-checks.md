# Draining a group refused checks until the last agent had the revision

**Bug.** RESULT28, found by an independent model tester.

**How it showed.** With two groups, banks that operate a member of the other one got 424 `operated_candidate` for every check. The same after
`resume`.

**Cause.** The submitter and each contributor read `is_draining` from their own revisions.

**Fix.** Both take it from the shard's settings. A submitter's own revision only ranks groups that every contributor accepts.

**Test.** `draining_and_resuming_refuse_no_check_while_an_agent_lacks_the_revision`.

**Cost.** See [the design](../revision-agreement.md).
