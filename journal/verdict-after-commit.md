# Releasing a verdict only after its commit (not built)

**Problem.** The masked verdict is opened, signed and sent to the leader before the log decides between a charge and a refund. The submitter has the only mask. So a submitter
that sees those messages reads the verdict of a job that then expires (KS6), and of each of a job's three attempts (KS3). Both have this one cause.

A model traced every message that carries the outcome, and found three readers: the plan's members, the coordinator, which gets a copy of each signature share, and **the leading replica**, which adds the shares.
The earlier record missed the leader, so the choice of a group without the submitter's worker protects less than it says. This is from reading; nothing below was built or measured.

| Option | Why it fails |
|---|---|
| Plan no row at the submitter's member, and send no copy to its coordinator | With two members down, that member is needed. A batch mixes up to 64 submitters, so each row would need its own plan. The leader still sees the outcome. |
| That member signs without seeing the verdict | It would sign outcomes that it has not evaluated, so two operators could sign any receipt. A verdict has few values, so it could also test each against the challenge. |
| Charge once a member has sent a share of the verdict | An honest bank pays for an expired job, against P9. |
| Grant attempts beyond the budget only for groups without the submitter | An acknowledged job expires after one lost lease in a shard of one group, against P1. The leader still sees the outcome. |
| Reserve three units for each job | The default burst falls from three checks to one. |
| Require the same application in each attempt | The commitment is already the same, but no worker can check the shares against it without a hash circuit. It leaves KS6. |
| A second mask that the group releases after the commit | A group that is lost between the two leaves a charged success that nobody can read. |

**The design that would work.** Someone other than the submitter must withhold a secret until the commit, and be available whenever the commit is. That is a majority of the replicas.

1. The replicas of a shard hold a 3-of-5 decryption key.
2. Each active member draws a share of a second mask, and encrypts it to that key, bound to the job and the attempt. The group opens and signs the doubly masked verdict with those ciphertexts.
3. A replica gives its decryption share only once it has applied that job's success. The submitter's agent combines three.

An expired job and a lost attempt then disclose nothing to any two operators, and a burst is three verdicts again.

**Cost.** One more round trip to three replicas before each verdict, and several curve operations for each row at each member and replica, beside a leader that already limits the shard.
A new receipt revision, in the Rust, Python and TypeScript verifiers. A new key to generate, repair, rotate and back up, which must also survive a declared recovery from one copy and a shard's removal.
That is a change of the protocol, and did not fit a round of bug fixes.

**Meanwhile** the manual gives the true size: nine verdicts locate a payment below $5,000 within 5,000 / 3^9, or 25 cents. The expected failure of [the bug](bugs/refunded-job-yields-verdict.md) stays.

## A third review

A model looked for a fix that keeps the receipt's format, which programs that follow the manual depend on. There is none for a member:

1. A receipt's mask is an HMAC under one key, so whoever deals its shares knows it whole. That must be the submitter, since any other dealer that operates a member would read another bank's verdict.
2. The signature covers `masked_verdict`, and each signer hashes the payload. So each signer knows it before the result exists, let alone commits.
3. With two members down, the submitter's member must sign.

A second mask that only covers the transit fails at step 2. It would hide the verdict from the leader alone, and needs the replicas' decryption key above.
Refusing short timeouts at such a group would make the leak harder to cause, but the submitter can pause its own member while two others are down, or its own leader. The design above stands, and remains unbuilt.
