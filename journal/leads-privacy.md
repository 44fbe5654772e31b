# Leads on privacy

| Lead | Result |
|---|---|
| Refund requests let the leader link one borrower's jobs | [Reproduced, and open](bugs/refund-request-links-jobs.md) |
| A submitter omits a bank by a policy whose version that bank lacks | True by reading, and only for the version in force, which the ledger chooses once the banks have it. Any other version fails the check. The verdict names the bank and is never approved, and the threat model now says so. |
| A hold's ciphertext shows the size of its amounts | Refuted by reading: a claim encodes each amount in eight bytes, before the padding. |
