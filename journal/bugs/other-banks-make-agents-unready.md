# Other banks made working agents unready

**Bug.** Two regressions of [the stricter readiness](ready-agent-without-peer-revision.md). Found by an independent model tester.

**How it showed.** A group started before the other operators had its revision. Their five agents were unready, while 50 of 50 of their checks succeeded.
A bank whose firewall admitted only one other bank made the remaining four unready, so a load balancer would also have refused their reads.

**Cause.** Any unknown group and any missing connection counted as the agent's own fault.

**Fix.** A group counts only if the bank must use it. The loss of a connection does not count at an agent that has the shards' revision, has reached that bank
under it, and still reaches half of the running banks.

**Tests.** `an_agent_that_lacks_a_running_group_is_not_ready` and `the_loss_of_one_bank_is_no_fault_of_a_current_agent`.

**Cost.** During such a firewall fault, ready agents answer consortium-wide checks with 424. An agent that restarts or installs a revision meanwhile is
still unready, since it cannot tell the firewall from a missing revision.
