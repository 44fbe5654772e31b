# One agent's hung write of `jwks.json` refused every bank's checks

**Found by** the fault matrix's cell `agent.hung-sync.key-set`.

**Symptom.** An agent started without the file, and its sync hung. For as long as that lasted, 250 of 271 checks of the other banks got 429. An added group causes the same write.

**Cause.** The agent stores new group keys before it uses a directory, and waited without a timeout. Without a directory it answered each call with `ledger_unavailable`.
That counts as lateness, which its prompt heartbeats did not confirm, so its bank was not left out.

**Fix.** A write that takes 2 s counts as failed, which the agent already tolerated. It continues in the background, and nobody waits for the disk until it ends.

**Test.** `hung_write_delays_one_caller_and_loses_no_key`, which needs the fix's own field and so was not run without it, and the cell, which failed without it.

**Cost.** While the write hangs, the agent passes on receipts whose key is only in its memory, as after a failed write.

**Not tried.** Any other fault that keeps a starting agent from its first directory, while its heartbeats pass, would have the same effect. None is known.
