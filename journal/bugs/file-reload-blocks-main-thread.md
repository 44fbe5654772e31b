# A slow read of a process's own files stopped its main thread

**Found by** a model review, as a lead of [the agents' threads](../agent-api-threads.md). It was not shown on running processes.

**Symptom.** While a `stat` or a read of the topology, a policy, a certificate or `node.toml` blocks, an agent contributes to no check, and a worker or a replica answers no peer on that thread.

**Cause.** Each poll and each reload ran on the runtime's only thread. A file that fails to load was parsed there every second.

**Fix.** They run in the blocking pool.

**Test.** `blocked_reload_stops_no_other_task`, which fails without the fix.

**Cost.** A process keeps up to one more thread for each watched path.

**Books.** By reading, a large book does not stop that thread. CSV files are read on threads of their own, and a snapshot is built and freed on others. Only up to 100 changed rows are applied in place.
