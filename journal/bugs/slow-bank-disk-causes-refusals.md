# A slow disk at both agents of a bank made an idle shard refuse checks

Found by an independent model tester. Release 28eb9ef9 did not have it.

**Symptom.** With an `fsync` of 2.5 s at both agents of one of four banks, 244 and 330 of about 630 checks of all banks got 429, at 30 checks/s. Before the scheduler's rewrite, so did most checks without that bank.

**Cause.** Since "Let siblings sync a charge at the same time", every write to the sibling register waited for a sync, after it had read the register's version. The sibling's periodic write changed that version meanwhile,
so one agent lost every compare-and-swap and never detached. Its rows waited for a sync, for `RELEASE_TIMEOUT`, and for the sync of their refusal, `ledger_unavailable`.
That latency exceeds the silence between its votes, which [the leader takes for a queue](../slow-banks.md).

**A wrong guess.** We first suspected the delay in the agent's heartbeats. But the leader also limits an agent's own delay to its longest silence. The agents' counts of outcomes showed the cause.

**Fix.** A register write waits for a sync only while a change of the journal's state, such as the end of a catch-up, is not durable. It does not rely on staged charges, since its sequence number is the synced one.

**Tests.** `register_write_awaits_the_end_of_a_catch_up_and_no_charge` fails if every write waits, and the siblings' model passed 800 seeds with the new condition. Only the tester's script runs the agents' loop with two slow disks.

In that script, three runs now had no 429: two with 2.5 s and one with 1.2 s.

**Cost.** None known.
