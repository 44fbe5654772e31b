# A recovery that lost nothing cut a bank's budgets to a fixed share

**Found by** an independent model tester.

**Symptom.** One of a bank's two agents was down, and one of two shards was recovered from intact logs with `--not-rolled-back`. A new borrower then got 2 of 5 checks.

**Cause.** Every epoch assumed that its copy had lost the siblings' writes. The running agent could then fence the other only after their next exchange.

**Fix.** An epoch assumes that only if its copy can lack a committed entry: a log was damaged, a founder has not excluded a rollback, or a witness has reported one for that bank.

**Test.** `epoch_whose_copy_has_every_write_fences_no_sibling`. The tester's script passes.

**What stays.** In the other recoveries the share is required. The absent agent needs only one shard to contribute within its own share, and the lost entries can have had that write.

**Cost.** After a false `--not-rolled-back`, two siblings can both use a unit.
