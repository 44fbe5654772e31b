# LEAK21: a coordinator does not compare fetched inputs with the lease's digest

**Found by** a model's review of the code.

**Symptom.** If a replica answers a fetch with another job, the coordinator starts that job under the lease.

**Cause.** `Fetches::record_job` trusts the digest that the response names.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `coordinator_refuses_inputs_with_another_digest` in `crates/worker/tests/known_bugs.rs` is expected to fail.
