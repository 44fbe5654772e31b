# What the simulator found in batches

## A group that never gets another lease

**Symptom.** In one of 24 seeds, a healthy and idle group refused every check, 8 s after the last fault.

**Cause.** The leader counts its proposed rows in their group's window until the proposal's future ends. It was cut off with three rows proposed, dropped those futures, and led again in the
same Raft term, which resets nothing. A later committed lease of that group would have removed them, but the window of an idle group has two rows.

**Fix.** The end of a period of leadership ends all proposals. My first guess was a stock that the coordinator offered and the ledger had discarded.

## A bank is missing while its group changes its coordinator

**Symptom.** With slow coordinators, checks got 424 from a running bank that can seal for one group only. A consortium-wide check would have left that bank out.

**Cause.** Between a new coordinator's claim and its first report, a group is unavailable. Only the available groups were eligible, and the bank had refused all of those.

**Fix.** A group that is expected to resume stays eligible, and ranks after the available ones. Eligibility still depends on the ledger's state alone.
`bank_is_not_missing_while_its_only_group_changes_its_coordinator` tests it.

## The scheduler's windows cost goodput and time

Two tests were at their limits, and passed or failed with any change of the random draws. The [second scheduler](../admission-scheduler.md#the-present-design) fixed both.

| Test | Measured | Cause |
|---|---|---|
| `overload_of_the_triples_is_refused` | 55.0 of 61.1 jobs/s, just below 90% | Generation fills the workers' links, so a lease takes 400 to 650 ms. The groups' windows take that for a queue of rows, and leave 20 to 58 jobs of stock unused. |
| `failover_at_the_peak_leaves_no_backlog` | A median of 522 and 605 ms in the second of the cut, against 520. Seeds 1 to 5 have 294 to 472. | The groups are back after 400 to 570 ms, and rows then wait for a window until 750 to 900 ms. One lost packet also delays a whole batch by 220 ms. |
