# LEAK18: one unit of budget can buy two verdicts

**Found by** a model's review of the code.

**Symptom.** A dishonest submitter can give a job's two candidates different applications. If both are evaluated, a colluding operator has a second masked
verdict. By reading, a contribution can also serve again after a recovery, and a submitter that operates a member can read the verdict of a refunded job.

**Cause.** Each candidate checks only its own shares of the application.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `both_candidates_evaluate_the_same_application` in `crates/protocol/src/sealing/tests/known_bugs.rs` is expected to fail. It shows that both
candidates accept such a job. The other two cases have no test.
