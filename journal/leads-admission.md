# Leads in admission control

Independent model testers suspected these.

| Lead | Tried | Outcome |
|---|---|---|
| `seal_position` counts a wait for the CSV book as the agent's own delay | Reading, and `bank_whose_book_hangs_is_missing` | Intended. The wait is the same for every borrower, and a bank that cannot read its book must be bypassed. |
| PostgreSQL lookups slower than 1.2 s count as overload | Reading only | True, and unchanged. A lookup's time depends on the borrower, so no heartbeat may report it. The statement timeout is 1.5 s, and 16 connections serve at most 13 such lookups per second. The excess gets 429. |
| A retry of a saved job may wait for a credit | `job_without_a_credit_asks_no_contributor_and_its_retry_returns_the_saved_job` | No bug. After at most 250 ms the agent asks the ledger for the job. |
| An agent with a share of 0 signs no outage statement | `bank_whose_running_agent_has_no_share_of_the_budget_is_missing` | Already fixed |
