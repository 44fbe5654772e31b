# LOSS26: a restore lowered the groups' coordinator terms

**Found by** two independent model testers.

**Symptoms.** After a restore, a group stayed idle for 250 ms for each change of coordinator since the backup (LOSS26). If its members restarted
together instead, a spare that kept running ignored their epochs, whose IDs were lower than its last one (LOSS27).

**Cause.** Each claim raised the term by one from the backup's value, while running workers remembered the lost, higher terms.

**Fix.** In a shard that has been restored or forcibly recovered, a new term is at least the ledger time in milliseconds, as fencing tokens follow it.
That also covers a group that the backup lacks, and a second restore of the same backup.

**Test.** `the_first_coordinator_term_after_a_restore_exceeds_the_lost_ones` in `crates/ledger/tests/state_rules.rs`.

**Cost.** Terms of such a shard take five more bytes in messages. The rule needs version 5.
