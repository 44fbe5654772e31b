# HANG28: a sudden loss of capacity expires admitted jobs

Since [the new window](../admission-latency-and-queue.md), seed 1 of the model meets the 1%. Other seeds miss it, with up to 4.9% late: `admitted_jobs_survive_a_loss_of_capacity_with_any_seed` is expected to fail.
The [measured latency](higher-latency-collapses-window.md#a-gradual-rise) made that seed worse, and two others better: the seeds 303, 308 and 312 had 3.1, 2.9 and 2.5% late before it, and 4.9, 2.2 and 2.2% after.

**Found by** a model's measurements.

**Symptom.** In the queueing model, just over 1% of the admitted jobs of 30 s expire when a loaded shard loses two thirds of its capacity. The latest runs on
real processes had 99.5 to 100% successes.

**Cause.** The window follows the remembered peak throughput, which decays over seconds.

**Fix.** Under overload, the leader predicts the backlog from the throughput of the last 500 ms, if that is lower.

**Test.** `jobs_that_are_admitted_during_a_loss_of_capacity_finish`, in which 1.3% expired before.

**What remains.** On real processes whose overloaded workers lose two thirds of one core, 97.5% succeeded in one run before the fix, and 92.1% in one after, on a machine whose speed varied.
So no gain is shown there. Most of those jobs were submitted around the moment of the loss. A live job cannot be refused any more, and 1.2 s of work then takes 3.6 s.
`live_jobs_of_an_overloaded_shard_survive_a_loss_of_capacity` is expected to fail. The overload of a few groups of a shard has no test.

**Failed attempt.** A shorter backlog under overload, in the queueing model. With 1 s instead of 2 s, 2.5% expired instead of 3.5%, but small banks were refused. Only 300 ms passed the
expected failure, and then six other tests of goodput and fair shares failed.
