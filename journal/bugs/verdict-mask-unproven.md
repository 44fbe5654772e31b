# LEAK25: two plans of one lease can open different masked verdicts

**Found by** a model's review of the code.

**Symptom.** With one share of the verdict mask off the polynomial, all members accept the job, and two sets of three have different masks. Only the submitter's
own job is affected.

**Cause.** The degree proof covers the amounts, and not the masks.

**Not fixed: it needs a new input protocol.** One share is consistent with every polynomial, so each member's view of such a job is its view of an honest one.
Members would have to open a blinded combination of the masks, in one more hop, or the degree proof would have to cover them. Either changes what b509b2b's
workers and agents compute, so it needs [two releases](../../docs/reference/formats.md#change-a-message). Until the second, a dishonest submitter would use the old form.

The effect is small. Both plans open the same values under every triple, the openings differ by an offset that the submitter chose, only one is signed, and no
`verdict_key` verifies its receipt.

**Test.** `any_three_members_use_the_same_verdict_mask` in `crates/protocol/src/sealing/tests/known_bugs.rs` is expected to fail.

**In batches** the degree proof [covers the mask](../batch-degree-proof.md), so the bug ended with the single jobs.
