# Leads on backups, callbacks and statements

| Lead | Outcome |
|---|---|
| `restore` succeeds under a running replica whose directory was emptied | Confirmed and [fixed](bugs/restore-refuses-new-volume.md) |
| Slow commits keep restarting the callback backlog | Not reproduced. Each new epoch restarts the scan, but held and acknowledged callbacks are not attempted again. `backlog_drains_while_the_epoch_keeps_changing` drains 5,000 with ten epochs a second. |
| Jitter shrinks the backlog's window | Confirmed in a model of the window: 12 callbacks/s with response times uniform in 50 to 500 ms, and 174/s at a constant 275 ms. Nothing is lost, and new callbacks do not wait. Unchanged, since the window cannot tell jitter from a queue that would delay them. |
| A day's statement at the peak outlasts the client's timeout | Likely by arithmetic, and not run. One of 60 banks has 2.9 million jobs in a day at 2,000 jobs/s, and the Python client waits 60 s. The call then fails with an error, never with a wrong total, and shorter periods work. Unchanged: a fix needs daily totals in the ledger. |
| `verify` reads a whole export into memory | Confirmed and [fixed](bugs/verify-reads-whole-export.md) |

`each_lease_answers_one_of_the_waiting_polls` failed once on an oversubscribed host. Its client renews no lease, so after a stall of 800 ms an earlier job's
second lease answers the poll. A sleep of 1.1 s between its jobs gives the same failure. The ledger is right there, and the test is unchanged.

An independent model tester read two more leads, and neither was run. A leader that lacks the revision with a bank's added agent might discard that bank's callbacks
after a restore, if only that agent has a URL. A failed snapshot transfer, a partial replay and another snapshot might leave outdated index rows.
