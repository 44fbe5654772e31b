# BUDGET13: `Retry-After` of an exhausted budget is absent, or ten days too early

**Found by** an independent model tester.

**Symptom.** A repeat that overlapped its first request got 424 without `Retry-After`. A fenced agent answered with one second.

**Cause.** The leader gave a repeat the first request's refusal, whose delay is sealed under another salt. The fenced agent computed the delay from its own bucket, which was empty.

**Fix.** A refusal with a sealed delay is not shared, so the repeat is collected itself. While a sibling is unresponsive, a refused budget that has room locally counts as just exhausted.

**Test.** `overlapping_repeats_each_get_their_retry_delay`, and the delay in `fenced_agent_keeps_its_share_of_other_budgets_while_its_sibling_is_down`. Their scripts failed before the fix; the tests were not run without it.

**Cost.** Overlapping repeats of a refused check are collected one after the other. The delay of a fenced budget is an estimate: the fence lasts until the sibling returns.

## During another refusal

**Found by** an independent model tester, as a lead: a joint check, and a check after a recovery, had no `Retry-After`.

**Cause.** An exhausted budget takes precedence over an outage, such as holds that are still being read. The outage had replaced the row's subject, and with it the salt that seals the delay. The refusal of an agent whose lost records fill every budget had no delay either.

**Fix.** The row keeps its salt, and both refusals have a delay.

**Test.** `exhausted_budget_has_its_retry_delay_during_an_outage`. The tester's runs were not repeated, so that this was their cause is inferred. The second refusal has no test.
