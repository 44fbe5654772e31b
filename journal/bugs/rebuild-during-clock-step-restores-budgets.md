# A rebuild while the wall clock is ahead restores budgets

**Found by** an independent model tester.

**Symptom.** An agent's clock stepped 31 days forward, it refused one request, and its store was deleted and rebuilt. Once the clock was right, an exhausted
budget gave three more verdicts. Neither the step nor the rebuild alone gave any.

**Cause.** A rebuild restores budgets by the wall times of the audit lines, in which a step looks like idle time.

**Fix.** Each line has the host's uptime, and a rebuild runs the store's clock on that.

**Test.** `rebuild_during_a_forward_clock_step_restores_no_query`.

**Cost.** About 33 bytes for each line. A rebuild restores nothing for the time between two lines of different boots.
