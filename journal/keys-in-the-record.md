# Keys that outlive a restore, a restart and one dishonest member

## Problems at 1ae7cd0

| Problem | How it was known |
|---|---|
| The ledger registered the first key that any member sent, so one member could choose a key that it alone knew | Reading `service/group.rs`; the ledger's own tests registered keys that way |
| A restore dropped the key of a group that was newer than the backup. Only a running worker registered it again. | The runbook said to start a drained group's worker |
| A worker noted on its own clock when it saw a bank's key retired, and forgot that at a restart | A known issue |
| Damage to a root secret that b509b2b had rotated showed only against a file in `data/` | A known issue |
| Recording a lost secret made earlier failures of the present secret unreadable | The manual said so |

## Group keys

| Option | Result |
|---|---|
| A signature under the new key | Proves nothing: a member that made up the key can sign |
| Votes in the log | Two members of a stopped group would log 8 entries a second for ever, or need a rule against it |
| **Votes in the leader's memory** | Members repeat them every 250 ms anyway. The log still has one `RegisterKey`. |

Members could vote as soon as they have stored a share. A key could then be registered with only three shares in existence. So they vote on a peer's request, and an honest
member 0 asks only once all five have stored theirs. After a restore, three members must run instead of one.

That makes a drained group's key depend on the record. A new group could wait until the authority has recorded its key, but that adds a second round of installations to every
new cluster. `drain` could record it, but a group can also be lost without being drained. Only a recovery removes a key, so the authority records the keys then, from an
agent's `jwks.json`. An agent stores a key before it names the group in a job, so the submitter of every receipt has it, unless its disk refuses the write.
A fetched record does not feed the key set, since the authority alone could then make forged receipts verify.

## Retirements

A lease has the revision under which its job was admitted, and the record has each retirement's. Both survive any restart, and no clock is involved. The keys themselves still come from installed files.
The cost: if a replaced agent keeps contributing under its former key, the jobs admitted between the record's arrival and a worker's installation are refused by that worker, if they are still live.

## Root secrets

The topology pins a secret of one line, and a later line has a checksum of the earlier ones, except one that b509b2b added. Only such a file needs a fingerprint, and only its bank
can supply that. `check-upgrade` compares it with the file that 1ae7cd0 kept. Damage from before that file's first write is not detected at the start: the line is 32 random bytes, and
no release stored its key. Only a retained job of that line shows the damage, when its verdict fails to unmask. The bank must compare the file with its backup.

A second attempt found this fixable, since retention is unlimited by default. The design, [since extended and built](root-secret-evidence.md): before an agent with such a file first submits or contributes, it reads its bank's oldest retained success in each shard, from after any recorded loss of a secret.
A damaged line cannot unmask that verdict, so the agent refuses to serve. That checks the first line, from which job IDs and budgets derive; a job's reference digest checks it too. Only if retention has deleted all such jobs
does the ledger have nothing that tells the line from any other 32 bytes.

## Lost secrets

A failure without a reference has no value that the secret decrypts, so only a tag in its request digest names the secret. The first version had none, and now every digest has one.
For an older untagged failure, every stored value is a keyed hash of a request that the agent no longer has, so it cannot tell a right `request_key` from a wrong one, and omits it.

A second attempt confirmed that the job alone cannot tell, and found that the bank can. The case arises only if an earlier release installed the present secret, and the loss is recorded later. The design, [since built](root-secret-evidence.md): `authority replace`
takes the time at which the last agent with the lost secret stopped, and an untagged failure is readable if its deadline is more than the longest timeout after that. A read by idempotency key needs no time, since the job's ID derives from the secret.
The time of the command cannot serve, since it follows those jobs. Nor can the first success that the present secret unmasks, since a former agent may still have run.
