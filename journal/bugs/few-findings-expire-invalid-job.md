# An invalid job expired when only one or two members could see its error

**Found by** an independent model tester, in a review of the tests that [an earlier fix](members-sign-unfounded-rejection.md) changed.

**Symptom.** With three live members and one wrong MAC, or four and two, the job was released as `Unsupported`, although the manual promised a signed
`input_invalid`. Only a deviating agent seals such a job, so it was shown in the worker tests and not on real processes.

**Cause.** That fix required a finding of each signer, and changed the test and the manual to match.

**Fix.** A member sends its finding to all members. One without a finding signs once it has heard so many that fewer than three live members are left.
It leaves its first rejection plan unanswered instead of abstaining, since the plan can overtake a finding. It never signs on its peers' word if it
lacks the input's key.

**Test.** `three_members_evaluate_only_an_unaltered_contribution` has its former assertion again, and
`two_wrong_macs_among_four_members_are_invalid` is new. Both are in `crates/worker/tests/inputs.rs`.

**Cost.** Four more messages for each finding. While two members are down, one member's claim fails a job, as its wrong shares already can. A member of
b509b2b tells only its coordinator, so a job whose only findings are those of such members is still released. So was one whose other readers are
live and [lack its blocks](missing-blocks-expire-invalid-job.md).
