# The commands ignored options, and the API omitted a `field`

**Found by** an independent model tester, as leads.

| Symptom | Cause | Fix |
|---|---|---|
| `--url` beside `--directory`, and `--bank` beside `--url`, were ignored | No check | Both are refused. `--directory` still overrides `BULWARK_URL`. |
| After `rotate api-token --finish`, `--directory` got 401 | `cluster.json` has the token of the cluster's start | The token comes from the agent's `node.toml`, if that is readable |
| `/v1/banks` listed a bank that was never activated | It read the topology alone | It omits other banks without a role in the record |
| A malformed query parameter had no `field` | The rejection was passed on as text | It names the parameter |

**Tests.** `client_commands_follow_a_rotation_and_ignore_no_option`, and an assertion in `a_bank_joins_and_later_moves_its_agent_with_its_root_secret`.

**Cost.** A script that passes an ignored option now fails. `cluster.json` keeps the former token until the next start.
