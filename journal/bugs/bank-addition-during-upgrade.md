# A bank that is added during the upgrade expires jobs

**Bug.** Open. While replicas run b509b2b, jobs are saved that their group cannot read. Found by an independent model tester.

**How it showed.** Agents and workers were upgraded, and a new bank started while three members lacked its revision. 20 of 20 jobs expired, and such a job costs a
unit of query budget. In the same state a removal gave 503 and a drain 424, for as long as the operators' revisions differed.

**Cause.** Only a leader with wire version 5 passes on the workers' keys and the shard's members.

**Why it is open.** Agents have no channel to workers, so under an earlier leader a group that lacks the key looks the same to them as one that has it.
Installing the revision everywhere before the new agent starts avoids the expiries.

**Test.** `a_bank_is_added_while_the_replicas_run_the_previous_release`, which is expected to fail.

**Superseded.** The upgrade from 1ae7cd0 is one planned stop, and a process refuses a peer of any earlier release. See [the tests that went](../test-successors-base.md).
