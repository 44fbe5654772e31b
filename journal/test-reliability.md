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
