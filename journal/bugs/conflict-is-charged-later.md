# A request that got 422 was charged later

LEDGER13. Found by an independent model tester.

**Symptom.** A paused relay held one attempt of a request, and another attempt got `idempotency_conflict`. Retention then deleted the key's job, and the first attempt was admitted and charged.

**Cause.** After an attempt with an unknown outcome, the agent turned refusals into 503, but took the key's existing job for final.

**Fix.** After such an attempt, a conflict and a lost outcome are 503 too. So is the job of an earlier, equal request, if retention can delete it before this request's deadline:
the delayed attempt would otherwise create a second job that no client has been told of.

**Tests.** `conflict_after_an_unknown_outcome_is_not_a_4xx`, `refusal_after_an_unknown_outcome_is_not_a_4xx`. Both failed without the fix. The rule for an equal request has only a unit test, `earlier_job_is_final_unless_retention_can_end_before_the_deadline`.

**Cost.** A conflicting request that meets a change of leader gets its 422 only at its retry.
