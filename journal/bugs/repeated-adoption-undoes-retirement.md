# DEPLOY4: a repeated `adopt` routed keys to a removed shard

**Found by** an independent model tester.

**Symptom.** After `retire-shard`, the upgrade's `adopt` line was run again. Half of all keys then got 503 for good.

**Cause.** It appended every forwarding rule again, after the retirement's moves.

**Fix.** It appends nothing if the table has every rule, and refuses to append any once slots have moved or a shard has retired.

**Test.** `repeated_adoption_moves_no_key_to_a_retired_shard`.

A tester read the same mistake in `adopted_recoveries`, which a repeat with an older copy erased. That history now only grows too: `repeated_adoption_of_an_older_copy_forgets_no_recovery`.
