# CLIENT18: with several agents, one job can cost two units of budget

**Found by** a model's review of the code.

**Symptom.** A desk retries a job after the contributor's first agent has stopped. Of five units, three remain.

**Cause.** Each agent charges its own store. The first adopts the second's charge for a bypassed request, but not for a retry that it never saw.

In a second form, both agents charged a job, and a retry then raised the first agent's `last_deadline`, so `adopt_charges` no longer matched. In a third, the
first agent was unreachable when the second asked, and the ledger's answer made the charge final.

**Fix.** The first agent adopts any span of the same job if the two spans together pass the test of a free retry, with the ledger's current bounds. Matching
any span that lies within the charge had been rejected, since at the end of retention it gives two verdicts for one unit; those bounds exclude that. A charge
stays refundable until every agent with a lower index has answered.

**Tests.** `retry_that_reaches_the_second_agent_costs_no_second_unit`, `charge_is_adopted_only_for_the_same_job_and_within_the_share`.

**Cost.** One read of the ledger for each adoption. After retention or a recovery, nothing proves that the two charges paid for one job, and both stay.
