# A 129th bank made every consortium-wide check fail

**Found by** an independent model tester.

**Symptom.** `authority add` accepted a 129th bank. Every check without `contributors` then got 422.

**Cause.** The circuit takes at most 128 contributors, and only agents and the ledger checked that.

**Fix.** The authority refuses a first topology or an addition with more banks. Processes still load such a topology of an earlier release, so a bank can be removed from it.

**Test.** `authority_refuses_a_bank_beyond_the_contributor_limit` in `crates/deploy/tests/bank_count.rs`.

**Cost.** A consortium whose checks all name their contributors has the same limit.
