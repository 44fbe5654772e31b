# A deposed leader returned a deleted job

LEDGER14. Found by an independent model tester.

**Symptom.** An isolated leader answered a key with a job that its successor had deleted, after the key's next job was acknowledged.

**Cause.** A terminal job was returned without a proof of leadership, since its state is final. Its existence and its key are not.

**Fix.** Every read of a job begins with the proof, which also replaces the second lookup of an absent job. A waiting read overlaps it with the job's evaluation.

**Test.** `a_leader_without_a_majority_returns_no_terminal_job`. It failed without the fix.

**Cost.** A read or a retry of a terminal job takes one round trip between replicas, which concurrent reads share. New checks and callbacks are unchanged.
