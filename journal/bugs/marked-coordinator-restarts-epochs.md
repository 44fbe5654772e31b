# A coordinator that had marked itself slow started thousands of epochs

**Found by** an independent model tester, on processes.

**Symptom.** With one member down and the ledger without a majority, a slow coordinator lost a second member. It then started 4,725 to 9,233 epochs, against 4 at 28eb9ef9.

**Cause.** The [fix of STALL9](former-slow-members-block-eviction.md) replaced a committee that had fewer than three unmarked members. The replacement always includes the coordinator, so it had no more of them, and the condition held again.

**Fix.** A committee is replaced for that reason only by one that has three unmarked members.

**Test.** None in the suite. The tester's script on processes now counts 4 or 5 epochs.
