# A returning bank lost the record of its lost secret and of its agents

**Found by** an independent model tester.

**Symptom.** A bank that had replaced a lost root secret was removed and added again. Its listings, exports and statements then answered 500, as in RESULT23. So did
those of a bank whose secret b509b2b had replaced. A bank that returned with another number of agents answered a fourth query under a budget of three.

**Cause.** A removal kept only the bank's keys, and b509b2b recorded no loss.

**Fix.** `key-history.json` keeps a removed bank's entry. A returning bank continues from it, so further agents start with exhausted shares, and fewer are refused.
`replace --accept-data-loss` records a loss also if the secret stays the same.

**Rejected.** Calling every job that does not unmask `unreadable`: an agent with an outdated secret would then drop callbacks that its sibling can send.

**Tests.** `bank_with_two_agents_can_replace_a_lost_root_secret`, `loss_of_a_root_secret_can_be_recorded_after_its_replacement` and
`returning_bank_gets_no_new_share_of_its_query_budgets` in `crates/bulwark/tests/cluster/commands.rs`.

**Cost.** One more member in `key-history.json`, and an upgrade step for a bank that has lost a secret. A bank that b509b2b removed has no record of its agents.
Recording a loss later also makes the failed jobs without a reference since that loss `unreadable`, as the next tester found: nothing in them identifies their secret.
