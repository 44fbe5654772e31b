# SIBLING1 and SIBLING2: one agent's fault stops its sibling

**Found by** a model's tests on real processes, with two agents and a budget of 3. Neither gave a wrong answer or restored a query,
but the bank was missing from every check, whereas at 1ae7cd0 no agent's share depended on the other agent.

## SIBLING1: a fence covers every budget

**Symptom.** The first agent is down. One submitter asks twice about one borrower, so the second agent exceeds its share and fences the first. The second stops, and the first
returns. It refuses every borrower with `storage_failed` until the second is back or replaced. At 1ae7cd0 it contributed, and the second of the two checks was refused.

**Cause.** The register says that an agent has exceeded its share, and not for which budgets. The fenced agent must assume all.

**Fix.** The fence has a Bloom filter of 1 KiB. An agent exceeds its share for a key only once every shard has the key, written while the sibling was attached. The fenced agent may detach for all other keys.
A match is a refusal, since a submitter can cause it. But a full filter would then fail every check with 424, which is worse than a missing bank. So at a quarter of its bits, about 590 keys and 0.4% of false matches,
the filter becomes the former fence of all keys. That remainder is in the README. A key is added only by a write that grants it; otherwise an agent that cannot fence would still take its sibling's share.

## SIBLING2: the loss of one share counts as the whole budget

**Symptom.** The second agent is down. The first contributes within its share, and crashes with a damaged open segment. Once both run, both refuse every borrower for 10 days,
or until `journal accept-loss`.

**Cause.** The floor for lost records is always the whole budget, and siblings copy it. The registers show that the agent had fenced nobody, so it can have lost only its share.

**Fix.** A floor of one share is unsafe: a budget with 1 known and 2 lost queries would count 2. So each bucket counts the loss as a charge of that agent. The charge has a fresh sequence number, so the existing
merge and fold count it once, and buckets need no list of losses, as the first design had assumed. Fenced keys count as exhausted. Losses that add up to the whole budget are an outage, as before.

## A third bug, found by adding damaged journals to the model

With three agents, seed 91 got 4 of 3 queries. Agent 2 lost its disk while only agent 0 had one of its charges. Agent 0 then lost its newest records, and counted no loss, since agent 1 had all of agent 0's *own* charges.
The former rule had the same condition. Now any sibling that had to catch up too makes the loss count as the whole budget.
