# A shard's removal dropped a pending redelivery (KO4)

**Found by** a model review of the runbook, which told banks to request it again.

**Symptom.** A redelivery that got 202 between the import and the removal never arrived, if the webhook was down until the removal.

**Cause.** The agent put it into the retired shard's outbox, and the heir had already read that shard's last page.

**Fix.** For a job of a retired shard, the agent asks the heir first. If that lacks the job, it asks the shard, and then the heir again. A heir that still lacks the job has yet to ask for a last page, which follows the redelivery.
Refusing redeliveries at a sealed shard would have been simpler, and would fail them for the hours that a large import takes.

**Test.** `redelivery_from_after_the_import_outlasts_the_removal`, on running processes. It failed without the fix. The import of a job between the agent's two requests to the heir has no test.

**Cost.** Between the two steps, a redelivery of the retired shard's job gets 503 while the heir is down.
