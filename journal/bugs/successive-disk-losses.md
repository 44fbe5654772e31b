# LOSS13: three successive disk losses destroyed an acknowledged job's inputs

**Found by** a model's review of the input store, and reproduced by an independent model tester.

**Symptom.** A job with a 60 s timeout got 202 while the workers were paused. Its three holders were wiped in turn, each time with a wait until
all five replicas were ready. No replica had the inputs afterwards, and the job expired.

**Cause.** Recovery restored the log and the terminal store, but not the input store, and `/readyz` did not depend on it.

**Fix.** Every 250 ms a replica compares the live jobs that name it as a holder with its input store. It fetches what is missing from each peer
in turn, and checks the manifest's digest. It is ready after the first such pass that follows the replay of its log. A silent peer costs a pass
1 s, and the vote never waits. The same loop restores a frame that a read found damaged.

**Rejected.** One pass at boot misses a holder that returns later, and a job that the leader admits on an announcement from before the loss.

**Test.** `copies_outlast_the_successive_loss_of_every_holders_disk` in `crates/ledger/tests/shard/inputs.rs`.

**Cost.** One replica request in wire version 5, which b509b2b answers with a failure, so only upgraded peers serve copies. Readiness comes up to
about a second later.
