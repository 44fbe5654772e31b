# During a rollout, a submitter could choose whether a bank counted

**Found by** a model's review of the fixes of RESULT3 and RESULT4, which had narrowed the promise that a bank is missing only on its own signed statement or the
ledger's measurement.

**Symptom.** A submitter could leave out a running bank that was joining. It could also get any bank's outage statement by choosing a candidate that lacked
that bank's keys. Comparing verdicts with and without the bank singles out its position.

**Cause.** The ledger confirmed no absence of a joining bank, and a contributor signed for any candidate that could not read its input.

**Fix.** The ledger has no exception. A joining bank signs an outage statement for every other bank's consortium-wide check, and reports an unbounded delay in
its heartbeats, for the submitters that cannot reach it. A contributor signs for a key mismatch only if no group that the submitter may use can read its input.
Otherwise it names the candidate, and the submitter asks again without it.

**Rejected.** To make a bank missing from all checks while any group lacks its keys leaves no choice either, but two late operators would make every check incomplete.

**Tests.** `submitter_cannot_declare_a_joining_bank_missing` in `crates/ledger/tests/shard/absences.rs`, and
`neither_the_submitter_nor_its_candidates_decide_whether_a_new_bank_is_missing` in `crates/bulwark/tests/cluster/revisions.rs`.

**Cost.** One response of wire version 5, and one more collection for each refused candidate. A submitter that runs b509b2b or has no other group gets 424.
A dishonest contributor can move a check to other groups. A joining bank that runs b509b2b reports no outage, so submitters without its revision get 424.
