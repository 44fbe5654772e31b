# A restart into a higher uptime restores every query budget

**Found by** an independent model tester.

**Symptom.** An agent restarts in a time namespace whose uptime is 31 days higher, as in a move from a container to its host. Exhausted budgets are complete
again.

**Cause.** Under one boot ID, `BudgetClock` counts any increase of the uptime as elapsed time.

**Fix.** The offsets of the time namespace are part of the boot's identity, so a change of them counts as a reboot. The uptime comes from
`CLOCK_BOOTTIME`, since LXCFS shifts `/proc/uptime` without a namespace.

**Test.** `test_restart_into_a_higher_uptime_restores_no_query` in `tests/test_agent_storage.py`. It needs root.

**Cost.** The time for which an agent is stopped during its upgrade restores no budget.
