# LEDGER17: a forced removal lost the shard's group keys

**Found by** an independent model tester.

**Symptom.** After a dead shard was given up, an agent that lost its disk could not verify that shard's receipts.

**Cause.** A heir gets the keys with the import. Without one, only each agent's own `jwks.json` had them.

**Fix.** `remove-shard --force` puts them into the record, from `--key-set`, exactly as `recover-shard` does.

**Test.** `premature_removal_loses_jobs_only_with_the_approval_of_the_heirs_operators`. Seen to fail on 28eb9ef9.

**Cost.** The command needs an agent's key set, unless the agents are beside the authority's directory.
