# Test successors: outages

`test_admitted_jobs_are_on_time_when_the_leader_becomes_unreachable` ran the cell `leader.inbound` for 10 s as an expected failure. It was removed in favour of that cell's 25 s.

A model review found that successor weaker, since it tolerates three late jobs and not one, and [the bug still open](bugs/unreachable-leader-expires-jobs.md). The bug is fixed, and the test is restored without its mark.
