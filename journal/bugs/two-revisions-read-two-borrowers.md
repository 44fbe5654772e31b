# Two revisions of the schemes read one ID as two borrowers (SOURCE13)

**Found by** an independent model tester.

**Symptom.** While `9{14}` was added to `9{11}`, a bank on the former revision answered the check of the company `00051234000177` with the debt of the person `51234000177`. With the revisions exchanged, it would hide that person's debt.

**Cause.** A request had only the submitted text, which each bank repaired under its own schemes.

**Wrong guess.** Refusing surplus zeros in a request is not enough. Any repair can be a template of the next revision, as `12-3456789` is when `99-9999999` is added to `9{9}`. Equal keys are too strict, since an added template changes the key of an unchanged borrower.

**Fix.** The submitter encrypts an `IdReading` with the IDs: a hash of their keys, and whether it repaired any. A contributor answers only if the keys are equal or neither side has repaired an ID. A book applies the same rule to a request that was parsed just before a revision.

**Cost.** Four bytes in each encrypted borrower, and one more parse at the submitter. During a rollout, a repaired ID whose key changes gets 424.

**Tests.** `two_revisions_agree_on_a_request_only_if_they_read_the_same_borrower` and `id_that_another_revision_can_read_as_another_borrower_is_refused`. I saw both fail with the comparison disabled.
