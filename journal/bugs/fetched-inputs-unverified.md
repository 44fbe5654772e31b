# LEAK21: a coordinator does not compare fetched inputs with the lease's digest

**Found by** a model's review of the code.

**Symptom.** If a replica answers a fetch with another job, the coordinator starts that job under the lease.

**Cause.** The coordinator trusted the digest that the response names. It could not compute it, since a replica returned only the group's section of
each position.

**Fix.** A replica returns the whole job. The coordinator ignores one with another digest, and cuts out its group's sections itself. A replica of
b509b2b still returns a part, so the comparison starts once any replica reports that the shard has turned on version 5.

**Rejected.** Deciding by the connection's wire version: a dishonest replica would offer version 4. Sending the manifest with the part: that proves
the header, and not the inputs.

**Test.** `coordinator_refuses_inputs_with_another_digest` in `crates/worker/tests/dishonest_peers.rs`.

**Cost.** A fetch of a job with two candidates has twice the bytes, 60 kB for 60 banks, and one hash. In six alternating pairs of `bulwark bench` runs against
ddbc0f5, the replicas sent 72 to 75 kB per job instead of 40 to 42 kB, which adds 1% to the cluster's traffic. Below saturation, the CPU time of
replicas and workers stayed within the noise of the loaded host. During the upgrade a
b509b2b coordinator forwards the whole job to its members. After a wrong response, the fetch is repeated only at its timeout.
