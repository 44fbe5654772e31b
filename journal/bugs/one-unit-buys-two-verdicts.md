# LEAK18: one unit of budget could buy two verdicts

**Fixed by [batches](../batch-protocol.md).** A job has no second candidate, each attempt costs its own unit, and an input is bound to its batch and recovery ID. The tests are
`each_attempt_costs_one_unit_however_often_it_is_collected` and `same_row_costs_another_unit_after_each_recovery`. The rest of this entry describes the former path.

**Found by** a model's review of the code.

**Symptom.** A dishonest submitter can give a job's two candidates different applications. If both are evaluated, a colluding operator has a second masked
verdict. By reading, a contribution can also serve again after a recovery, and a submitter that operates a member can read the verdict of a refunded job.

**Cause.** Each candidate checks only its own shares of the application.

**Different applications: not fixed, since it needs a new input protocol.** The two sharings are independent and the digests salted, so a candidate's view of such a
job is its view of an honest one. An equality proof would do: if both degree proofs had the same blinding secrets, their constant terms would be equal exactly for equal
applications, which each member could check alone. Agents of b509b2b draw them independently, so workers could require that only in the
[release after](../../docs/reference/formats.md#change-a-message) the one that writes it, and it needs its own privacy argument and rank test. It was not built.

**After a recovery: not fixed.** A sealed position does not say when it was made, so the recovered shard cannot tell a lost job from a new one. That needs a
member in the signed header, which takes two releases. Refusing every deadline within 62 s of a recovery would work, and was rejected since it prolongs each outage by that time.

**Test.** `both_candidates_evaluate_the_same_application` in `crates/protocol/src/sealing/tests/known_bugs.rs` is expected to fail. It shows that both
candidates accept such a job. So is `contribution_of_a_lost_job_is_not_admitted_again` in `crates/ledger/tests/shard/contributions.rs`.
The refunded job has [its own entry](refunded-job-yields-verdict.md).
