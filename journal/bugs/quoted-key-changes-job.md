# A retry with a quoted idempotency key got another key's job

**Found by** an independent model tester.

**Symptom.** A client that quotes every key submitted `k1`, and then the key whose text is `"k1"`. A retry of the first got the second job.

**Cause.** Any job under the header's raw text was taken for one that an earlier release had saved with its quotes.

**Fix.** Only a job without a [unique ID](one-job-id-two-results.md), and so of an earlier release, counts under another spelling.

**Test.** `quoted_key_names_the_job_of_its_content` in `crates/bulwark/tests/cluster/idempotency.rs`.

**Cost.** None. Two such keys can still collide if the second one's job is from before version 5.
