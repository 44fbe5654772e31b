# A lease and the replacement of its triples

**Problem.** The coordinator started all replacement batches when a lease committed. For 64 rows each member then sent 35 MB of generation beside 5 MB of rounds.
The rounds have priority in the worker's own loop, but not on its link or in its kernel. On 400 workers, lease to signature grew by 4.5 ms for each row, of which a member computes for 0.45.

**Decision.** A block counts as part of the pool until its row is signed. The pacer keeps that block's credit until then, unless the stock is below a third of the pool.
