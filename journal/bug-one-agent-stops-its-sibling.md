# SIBLING1 and SIBLING2: one agent's fault stops its sibling

**Found by** a model's tests on real processes, with two agents and a budget of 3. Both are open. Neither gives a wrong answer or restores a query,
but the bank is missing from every check, whereas at 1ae7cd0 no agent's share depended on the other agent.

## SIBLING1: a fence covers every budget

**Symptom.** The first agent is down. One submitter asks twice about one borrower, so the second agent exceeds its share and fences the first. The second stops, and the first
returns. It refuses every borrower with `storage_failed` until the second is back or replaced. At 1ae7cd0 it contributed, and the second of the two checks was refused.

**Cause.** The register says that an agent has exceeded its share, and not for which budgets. The fenced agent must assume all.

**A fix, not built.** The fence could carry a fixed-size filter of the keys beyond the share. That needs a write to every shard for each such key, and a new stored format of the register.

## SIBLING2: the loss of one share counts as the whole budget

**Symptom.** The second agent is down. The first contributes within its share, and crashes with a damaged open segment. Once both run, both refuse every borrower for 10 days,
or until `journal accept-loss`.

**Cause.** The floor for lost records is always the whole budget, and siblings copy it. The registers show that the agent had fenced nobody, so it can have lost only its share.

**A fix, not built.** A floor of one share is unsafe: a floor is a lower bound, so a budget with 1 known and 2 lost queries would count 2. The lost share must be added to each budget's
known charges, which needs a new kind of floor in the journal's state and in the exchange.
