# A rebuild while the wall clock is ahead restores budgets

**Found by** an independent model tester. It is open.

**Symptom.** An agent's clock stepped 31 days forward, it refused one request, and its store was deleted and rebuilt. Once the clock was right, an exhausted
budget gave three more verdicts. Neither the step nor the rebuild alone gave any.

**Cause.** A rebuild restores budgets by the wall times of the audit lines, in which a step looks like idle time.

**Not tried.** Each line would have to carry the store's budget time too.

**Test.** `rebuild_during_a_forward_clock_step_restores_no_query` is expected to fail.
