# Test successors: outages

`test_admitted_jobs_are_on_time_when_the_leader_becomes_unreachable` ran the cell `leader.inbound` for 10 s as an expected failure. Its successor is that cell, which the matrix runs for 25 s.
