# A process was ready without the policy version in force

**Bug.** RESULT29, found by an independent model tester.

**How it showed.** A replica of an added shard had only the initial policy. It was ready, and every check of the shard got 503 when it led. Workers
without the file let jobs expire.

**Cause.** Only a process with an empty data directory checked its files, once.

**Fix.** Replicas and workers check continuously, and name the version in `/readyz`. Such a leader hands over, submitters avoid a group in which fewer
than three live members have the policy, and such an agent's bank is missing. A process with no file at all of a policy stays ready, since the ledger
cannot tell a retired policy from a current one; a leader like that hands over if three other replicas have one.

**Test.** `processes_that_lose_the_version_in_force_say_so_and_stop_no_other_bank` and `leader_without_any_file_of_a_policy_hands_over`.

**Cost.** See [the design](../revision-agreement.md).
