# Python verified a job whose policy was `false`

**Found by** an independent model tester.

**Symptom.** `verify_job` accepted a document with `"policy": false`, which `bulwark verify` refuses.

**Cause.** `Job.from_document` read every falsy `policy` or `verdict` as an absent one.

**Fix.** Only `null` is absent. Any other value that is not a complete object raises `VerificationError`.

**Test.** `test_policy_and_verdict_must_be_objects`.

**Cost.** None.
