# An overwritten file on the leader put a policy version in force

**Bug.** RESULT12, found by an independent model tester.

**How it showed.** The leader's operator copied version 3 over the file of version 2. It came into force with no approval, irreversibly, and every
agent answered 422.

**Cause.** Agents reported only digests, which the leader named through its own files. Without version 2, every bank seemed to have no version of the
policy, and was not awaited.

**Fix.** Agents report the names too. For an agent of the previous release, a digest that the leader cannot name counts as a version of every policy.

**Test.** `overwritten_file_of_the_leader_does_not_come_into_force`.

**Cost.** A new request in wire version 5. An agent of the previous release with a file that the leader lacks is awaited even for a policy that it
does not use.
