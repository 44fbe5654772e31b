# A coordinator that could not fetch inputs kept its role

**Bug.** HANG12, found by an independent model tester.

**How it showed.** A coordinator reached the leader but not three followers, or lost large packets. Every job with those holders expired, for as long
as the fault lasted.

**Cause.** Any response of the leader counted as health, and only the coordinator fetches.

**Fix.** While a fetch or a report is overdue, the coordinator and the other members make the same read (`coordinator/ledger_probes.rs`). If the
coordinator is late against three others, by the rule for slow members, in three consecutive probes, it asks to be replaced.
The read is a fetch only if that is late against the reports too, so that congested replicas send no further inputs.

**Rejected or failed.** Resigning after a fetch timeout: an overloaded ledger would change every group's coordinator in turn, and each would fetch all
inputs again.

**Test.** `coordinator_that_cannot_fetch_inputs_is_replaced`. `inputs_that_no_member_can_fetch_replace_no_coordinator` guards the other side.

**Cost.** Two new messages in wire version 5. Members of the previous release get no probe, so the rule works once the coordinator and three others
are upgraded. A healthy group sends nothing more. A ledger that is slow for all gets five more reads from each group every 2 s.
