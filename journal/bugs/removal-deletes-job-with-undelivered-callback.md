# Retention deleted imported jobs whose callbacks were undelivered

LEDGER1. Found by an independent model tester.

**Symptom.** After a shard's removal, with retention and a webhook that answered 500, all jobs of that shard read 404, and their keys got second jobs and fees.

**Cause.** An imported callback is an entry of the heir's own history. Retention looked for undelivered callbacks only in the history that it was pruning.

**Fix.** A bank's imported histories stay while any imported callback of that bank is in the outbox. The state already had those callbacks' numbers, so this also covers an import by 28eb9ef9.
One link for each callback would be more exact, but would put a whole backlog into each snapshot, and would not survive a second removal. A redelivery at the heir retains its job, as any other does.
The state applies both rules, since a redelivery can be logged between the leader's choice and its `Prune`.

A redelivery now also replaces the job's pending one. Before, each request added a row to the replicated state while a webhook was down.

**Tests.** `imported_job_is_retained_until_its_imported_callback_is_delivered`, `imported_job_is_retained_by_one_pending_redelivery` and the simulator's `--retention`. All failed without the fix.

**Cost.** One undelivered imported callback keeps all imported jobs of its bank. A redelivery scans the bank's pending redeliveries.
