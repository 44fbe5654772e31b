# LEDGER15: a heir stalled if only its leader had installed an early removal

**Found by** an independent model tester.

**Symptom.** After a forced removal that one operator had installed, the heir answered 503 for as long as that replica led, although the removed shard ran.

**Cause.** The leader's topology lacked the shard's addresses, and leadership only ever moved to a newer revision.

**Fix.** While an import is missing, the heir serves nothing, so only the import decides who leads. A leader without the addresses hands over to a replica from before the removal, which does not hand back.

**Test.** `heir_imports_the_shard_if_only_its_leader_has_installed_a_premature_removal`. Seen to fail on 28eb9ef9.

**Cost.** None.
