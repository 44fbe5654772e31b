# What else goes back in time with a forced recovery

## Problem

After a recovery from older disks, 227 of 300 new jobs got no callback and the first 36 expired. Agents and workers had kept running, with
positions in a history that no longer existed. `forced_recovery_from_older_disks_loses_only_the_old_jobs` reproduces it on real processes.

| What went back | Effect | Fix | Rejected |
|---|---|---|---|
| Callback numbers | The agent's cursor skipped the reused numbers | Each page names an epoch (the ledger's last resumption). In a new one the agent reads the outbox again. | Resetting when the cursor is past the end misses a history that has overtaken it. Resetting on a new leader hint misses a term that repeats. |
| The same | A late acknowledgement would remove a new, undelivered callback (found by reading) | A callback's ID includes its time, which the leader checks in its store | Number and job ID: a desk that resubmits its lost jobs in order reuses both |
| Fencing tokens | A coordinator polls above its last token, so it would not see new leases (found by reading) | A token is at least 1,024 times its ledger time | A jump when the recovery is logged, which can come after the first lease |
| Leased ends | A new coordinator offered used blocks. Members refused them, and a job spent its three attempts in 35 ms. | A new coordinator starts from what its own store has dropped or bound | Invalidating epochs in the ledger, for the same race |

I expected the tokens to be the cause of the expiries. With them fixed the test still failed, and the log showed the leased ends.
The tokens' fix was not tested by itself: the test's groups change their coordinators during the outage.

On a loaded host the test failed once more: the new coordinator had had no seat in the epoch, so its store knew nothing of it. Members now also
remember the floors that coordinators announce for such epochs.

One limit remains: a new coordinator that restarted after the former one stopped knows no used blocks, and can offer some. Members still refuse them, so it costs attempts and reuses no triple.

## Retention and undelivered callbacks

Pruning now stops at each bank's oldest undelivered callback. The store is one sequence for all banks, so that also keeps the disk space of
other banks' later jobs, which lookups hide by the bank's own bound. Copying the callback to the end of the sequence would free the space, but
also the job's ID, while its result is still on its way.
