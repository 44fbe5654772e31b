# One budget for a bank's agents

## Problem

Up to 1ae7cd0, each agent had a fixed share of the budget in its own store. The outage of the first of two agents cut an unused budget from 3 to 1, a lost disk restored its share, and a
separate protocol moved charges between the stores so that a job that reached both cost one unit. Two agents are no quorum: neither can tell a dead sibling from a partition.

## Design

`crates/journal/src/siblings.rs` has the rule and its argument. An agent releases a charge once each sibling has confirmed it, or every shard has recorded a fence, or some shard has recorded a
detachment and the fixed share holds. A shard only stores a compare-and-swap register.

| Option | Why not |
|---|---|
| Fixed shares without a record in a shard, and a fence for more | Unsafe. B uses its share in a partition, A fences B and uses all 3: four verdicts. So even the share needs a shard's record. |
| Leases from the shards | They need clocks, and the survivor waits a lease out. |
| A check of the fence at admission | Budgets do not need it: a fenced agent can release nothing without its sibling. Holds will, since a stale *read* is then harmful too. |
| A primary agent for each bank | It needs the same arbitration, plus forwarding. |
| Sending each charge with the bucket as the reply | It needs a second mechanism for catching up. One exchange of log pages does both, and batches by itself. |
| Detaching as soon as a sibling is silent | Built first. Stopping both agents in turn left the last one detached, and the other then had only its share. An agent now detaches only for a waiting charge. |

The price was that the bank was missing while a fenced agent's sibling was down. That seemed unavoidable, but a fence can [name its budgets](bugs/one-agent-stops-its-sibling.md).
An agent that is cut off from all shards and its sibling also contributes nothing.

Buckets merge as sets of charges. The budget clocks of two agents are unrelated, so a message carries ages. A bucket keeps 32 charges, and folds older ones into a level. Two agents can fold different
charges in a partition. Taking the higher level undercounts, adding the levels doubles at each merge, and one level for each agent at the full rate restores twice as fast. So each agent's folded charges also have a level
at the rate of its share, and their sum is used.

## What the tests found

`crates/journal/tests/journal/model.rs` runs real journals with two or three agents and one to three shards, for 3,000 steps of lost, late and repeated messages, arbitrary timeouts, crashes, lost disks and added shards.

| Finding | Fix |
|---|---|
| An emptied agent confirmed a sibling's charge before it had its own former charges back from a third agent (about one seed in 1,000). | An agent that catches up confirms nothing. |
| An emptied agent forgot that it had released charges unconfirmed, so older timestamps won against them. | After catching up, all of its charges count as unconfirmed. |
| With one of two shards down, a fence in the running shard gave its agent nothing, and denied the sibling its share (a scenario test). | An unused fence that cannot be completed is returned. |

The final rule passes 10,200 seeds. The default 200 catch a share that is not enforced, and a fence of a detached sibling.

A shard's restore can lose a fence, and the fenced agent then used its share of an exhausted budget. The first design marked each row as unconfirmed, which needed a new field and a rule for it in
every decision. The epoch's first entry now writes the strictest row instead, a fence of every sibling for every key, and the existing rules lift it. The price is availability: with a single shard, a bank
whose other agent is down is missing after a recovery. An agent cannot tell that case from a sibling that fenced it in the lost entries and then crashed. The model restores shards too.
