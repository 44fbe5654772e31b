# Tests that failed by chance, or passed without checking

| Symptom | Cause | Change |
|---|---|---|
| `concurrent_renames_fail_no_lookup` failed in 7 of 40 runs | [A rename in progress](csv-evidence.md#a-rename-in-progress), in the product | 0 of 300 runs fail |
| `failover_gives_no_more_queries_than_the_budget_and_at_least_one` failed twice in a row on a busy host | The "paused" agent contributed 4 ms after the previous check. SIGSTOP stops the other threads only once one thread has been scheduled. The first guess, the new admission rule, was wrong. | `pause_process` waits for the stop. Five whole runs of the cluster tests passed. |
| The planted bug `unchecked-application-share` survived | The degree proof also refused the test's changed share, so the digest check was never needed | The test proves the changed share anew, and catches the bug |

The harness still only sends the signal, since waiting would block its load generator.

## Duration

The cluster tests ran one at a time, in 437 s on 16 busy cores. With one cluster for every 10 cores they take 119 to 194 s on 32. The three Python suites also run side by side.
`.ci/run` went from 25 to 29 minutes to 19 with a cold build, and 17 with a warm one, both beside other load. The two changes were not measured apart.

`a_local_cluster_renews_expired_certificates` failed 8 of 40 runs on a busy host. Its set-up installed a certificate that expires at the next full second, and
`install` now refuses an expired one. It copies the file instead; its assertions are unchanged.

## Two refused runs of CI

CI failed twice on commits that had passed before: once somewhere in the client suite, whose message was lost, and once on [a real bug](bugs/rollback-announced-too-late.md).
Only the end of a run's output is kept, and a backtrace filled it. `scripts/test` now ends with each failed assertion.

**Idle clusters filled the client suite's cores.** An idle cluster of the test profile takes 0.6 to 1 core, mostly for the replicas' heartbeats. Each of two pytest processes kept the shared cluster and the PostgreSQL cluster until
its end, and some tests start a third. Four such clusters took 3.6 cores, and the suite had 4. The PostgreSQL cluster now ends with its module, and the suites run in three stages:

| Suite | Cores before | Cores now |
|---|---|---|
| `cluster`, `faults` | 23 for 8 clusters and 2 fault runs, and then the simulations | 21 for 7 clusters, and 11 for 2 fault runs |
| `processes`, three at a time | 5 | 8 |
| `client`, two at a time | 4 | 8 |

These races were found by reading, and were not seen to fail:

| Test | Race | Change |
|---|---|---|
| `test_slow_check_is_logged_with_the_bank_that_it_waited_for`, `test_client_leaves_a_paused_or_dead_agent` | SIGSTOP and SIGKILL are asynchronous, so the agent could still answer | They wait for the stop or the exit |
| Every client test that restarts an agent | A closed admin port does not show that the process has released its other ports and its lock | `stop_agent` waits for the exit |
| `test_query_budget_survives_a_crash_and_is_audited`, `test_reference_finds_its_jobs_and_only_the_submitter_has_it` | A running process renames a file between the listing and the read | `read_files` skips a file that no longer exists |

These failed in loops on a busy host:

| Test | Cause | Change |
|---|---|---|
| `new_copy_of_a_book_that_a_sibling_has_replaced_needs_a_confirmation` | The leader still avoided the first agent, and the second answered from its own book 11 ms after the confirmation, 65 ms before it heard of it. That is the known limit of a change without `book switch`. | It also waits until the second agent has given up its book |
| `dead_or_paused_bank_is_missing_until_it_recovers` | Starved workers took 1.2 s for one job, so the ledger refused the next check, whose timeout is 1 s, with 429 before it asked any bank | `assert_failed` repeats a 429, as the API prescribes, and requires the same 424 |
| `verdict_follows_the_loss_of_the_leader_and_a_follower` | A job with a timeout of 6 s got no verdict, while another run of CI had the same cores at a higher priority. The logs show starved workers; the job was not traced. | None |

The loops ran on 4 to 8 cores of a host with a load average of 140 to 270, with fewer cores for each cluster than CI has. So few runs can show a frequent failure, but cannot bound a rare one.

| Suite | Whole runs | Failed tests |
|---|---|---|
| `cluster` | 4, and half of a fifth beside another CI | The first of the table above in a whole run, and the other two in the half |
| `client` | 3 | 0 |
| `processes` | 2 | 0 |
| `faults` | 1 | 0 |
| `rust`, without the simulations and `bulwark-mpc` | 1 | 0 |

## A refused run of CI: ports that a test had not reserved

`released_ledger_data_is_refused_in_another_cluster` started a replica on its fixture's port, 32257. Each new cluster takes a random one of 421 port blocks, so with ten blocks in use about one run in 40
finds that one taken. CI's message was cut before the error. With the fixtures' ports held by another process, the test failed at the same step, with the same first log line, the same 2 ms until the
error, and "Address already in use". `scripts/test` now keeps 1,000 characters from each end of a line.

| Test | Dependence on a port | Change |
|---|---|---|
| `released_ledger_data_is_refused_in_another_cluster`, `..._in_another_shard` | The fixture's ports. Both failed while these were held. | The process listens on port 0 |
| `worker_stops_at_a_key_file_of_a_newer_release` | It reclaimed the fixture's block, whose ports a killed cluster's processes can still hold | The same |
| `a_restart_keeps_data_and_urls_and_takes_new_positions`, `a_cluster_whose_ports_another_has_taken_moves` | Another cluster could take the block while this one was stopped | They hold the block's last port |
| `parts_of_a_running_cluster_merge_into_one_report`, and the client's PostgreSQL and PgBouncer servers | An ephemeral port was released before its server bound it, and during restarts | A bound socket that never listens keeps it |

Only the first row was seen to fail. No assertion, limit or workload changed. All 22 tests of `released` pass while every fixture's ports are held.

These failed once each in 12 runs of the short Rust tests, with 8 tests at a time on 3 cores:

| Test | Cause | Change |
|---|---|---|
| `concurrent_renames_fail_no_lookup` | [A lost inotify event](bugs/renewed-watch-loses-events.md), in the product | `IN_MASK_ADD` |
| `a_group_stays_available_while_its_report_waits_for_the_disks` | The test deadlocked. It stalled all disks until its first request as a bank was answered, and that request waits for the commit of the cluster record if no maintenance task has logged it yet. | It sends one request before the stall. With 48 runs at a time on 8 cores, 5 of 1,200 blocked before, and 0 of 3,000 after. |

The loops after that refusal had 1.3 to 2 cores for each cluster of `cluster`, where CI has 3, and 6 cores for each other suite of processes. They cannot bound a rare failure.

| Suite | Whole runs | Failed tests |
|---|---|---|
| `cluster` | 5 | 0 |
| `faults`, `client`, `upgrade` | 4 each | 0 |
| `callbacks` | 3 | 0 |
| `processes` | 3 | 1: a new import cycle in `bulwark-holds`, which failed every time and is removed |
| `rust` without the simulations, the property tests and `bulwark-mpc` | 1, and 12 of its tests below 1.5 s | The two above |
| The same without `admission`, `signing` and `programs`, after both changes, with 24 or 40 tests at a time on 12 cores | 7 | 0 |
