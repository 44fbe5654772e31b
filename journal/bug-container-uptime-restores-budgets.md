# A restart into a higher uptime restores every query budget

**Found by** an independent model tester.

**Symptom.** An agent restarts in a time namespace whose uptime is 31 days higher, as in a move from a container to its host. Exhausted budgets are complete
again.

**Cause.** Under one boot ID, `BudgetClock` counts any increase of the uptime as elapsed time.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `test_restart_into_a_higher_uptime_restores_no_query` in `tests/known_bugs/test_operations.py` is expected to fail. It needs root.
