# After a restore, the callbacks of new jobs were discarded

**Found by** an independent model tester, from another's lead.

**How it showed.** A bank with two agents polled at the backup's time, and then gave one a `callback_url`. That agent was down during the restore. None of
the 10 jobs that were saved before its return got a callback.

**Cause.** The restored state said that neither agent had a webhook, so the running agent's report discarded the outbox.

**Fix.** A recovery that may have lost entries forgets which agents had no webhook. Callbacks are discarded only once each has reported again.

**Test.** `a_recovery_that_may_have_lost_a_webhook_forgets_which_agents_had_none`.

**Cost.** A polling bank's jobs are retained while one of its agents has been down since the recovery.
