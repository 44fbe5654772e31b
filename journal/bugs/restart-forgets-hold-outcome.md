# A restart forgot the last second's declines

Found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** A desk saw a decline, and the agent was stopped or killed. The job was then gone or unreachable, and the claim counted again.

**Cause.** An outcome reached the file up to a second after it was shown.

**Fix.** It is written first, for both verdicts, beside the call to the siblings. Those ask this agent after their own restarts.

**Test.** `outcome_that_was_shown_outlasts_a_restart_and_its_job`.

**Cost.** One sync of the file before the result of a check with a hold, which concurrent results share.
